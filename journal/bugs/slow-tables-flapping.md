# Equally slow tables make leaderships and `status` flap

State: partly fixed

- Group: Slow operations
- Trigger: Single operations on three `tables/` volumes of a shard keep taking over 2 s
- Effect: `status` alternates between `AVAILABLE` and `UNAVAILABLE`
- Workaround: Lower the load, or use faster volumes

**Found by:** a model tester of splits and disks.

**How it showed:** During imports into five nodes whose `tables/` devices all wrote 2 MiB/s, six shards had 52 to 55 elections in 70 s, against
9 to 16 with `c2d327b`. `status` alternated between `AVAILABLE` and `UNAVAILABLE`. No answer was wrong, and writes progressed about as before.

**Cause:** The nodes' flushes pause the applies at different times. [A lagging leader](split-on-stalled-tables.md) handed over to a follower
that was between two flushes, and `GetDiskFault` took each slow flush for a stall. The pause also counted as disk delay without the peak that
[damps file operations](hung-tables-reads.md).

**Failed attempts:** Without the lagging leader's handover, the first test below still had 17 elections instead of 30. Only raising the limit of the disk fault to 10 s
left `status` flapping on real devices, whose pauses lasted longer. A peak for the fault was not tried: it would report a working cluster as steadily `UNAVAILABLE`.
That limit of 10 s was at first kept beside the fix below. A model tester rejected it as a weaker promise: with three frozen volumes, `status` tolerated two more failures for 10.6 s instead of 3.6 s.

**Fix:** The pause counts as disk delay by its peak of the last 10 to 20 s. A follower that has lagged within 20 s, which it reports with a new flag, succeeds a lagging
leader only once that has lagged for 20 s. A peer's delay remains a reference for eight times its length. For `status`, a pause counts only while nothing is written to the tables.

**What is left:** `status` still alternates if single file operations take over 2 s. Until such an operation returns, it cannot be told from one that hangs.
On 1 of 12 seeds, the first test below has five elections instead of at most four.

**Test:** `TestEquallySlowFlushesCauseNoSeriesOfTransfers`, `TestLongPauseIsADiskFaultOnlyWithoutTableWrites` and
`TestLeaderThatKeepsLaggingHandsOverToAFollowerWithRecentLag` in `internal/store`. `TestSteadilySlowTablesReportAStableDiskFault` is expected to fail.
Two runs of the reproduction had 5 and 23 elections, against 33 in one run before. The reproductions of [a hung device](hung-tables-reads.md) and [a move on stalled tables](move-on-stalled-tables.md) still pass.

**Cost:** After a pause of over 2.25 s that
its peers did not have, a node leads nothing for 10 to 20 s. If every follower has just lagged, a leader that cannot apply keeps its shard for up to 20 s.
