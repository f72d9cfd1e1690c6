# With right clocks, a logged offset delayed all retention at a later election

State: partly fixed

- Group: Erasure and access
- Trigger: A shard takes a write before its leader has first reached the directory. Then another machine leads that has restarted or had not applied the write, or over 32 boots log such writes
- Effect: All retention is late for one `--keep`, by the time from that write until that restart or election
- Workaround: After a restart of all nodes, restore the directory's quorum before clients write.

**Found by:** a model tester of the fix of [unreported-clock-step-removes-young-rows](unreported-clock-step-removes-young-rows.md), which caused it. No release has it.

**How it showed:** All nodes restarted, and a shard took a write before the directory had a quorum. Another machine led that shard 45 s later, after an earlier failover
or after the writer had reported to the directory. The rows of another shard were removed 49 to 55 s late, in 4 of 4 runs.

**Cause:** An offset in a machine's uptime stays in the shard until a leader commits its removal, which needs both quorums. Each new leader on another machine took it as just made,
and reported that as a step backwards.

**Fix:** Each replica records when it first saw an offset, which bounds the time of its writes, and reports that [uptime reading](../clock-history.md#writes-without-the-directory).
A new leader uses the earliest bound of its own readings and the setting's. A shard keeps the offsets of 32 clocks apart, instead of four.

**Remaining:** Both cases only delay removals, for one `--keep`.

| Trigger | Delay | Reason |
|---|---|---|
| A node leads that has restarted since the write, or was down, and it reaches the directory before any replica that saw the write earlier | From the write until that leader's process first had it | The same logs result from a recent write with low clocks. Dating it earlier could remove a young row. |
| Over 32 boots log offsets in one shard before it reaches the directory | From the first write until the last election | The first offsets lose their clocks. No reading can date the result, because later writes can join it without changing it. |

The second could be fixed by a leader that logs old offsets again in its own clock. That was not tried.

**Test:** `TestLoggedOffsetOfRightClocksDelaysNoRow` in `internal/simulation`, with an expected failure for each remaining case. The cases `start, and two failovers` and `start, report and failover` of
`TestRowThatIsWrittenWithoutTheDirectoryAgesInElapsedTime` check that no row goes early.
The case `5 boots` leaves the order of the reports open, and meets the first remaining case on 1 of 11 seeds, which is not its own. Two more cases fix that order: with the
rebooted voter last it passes on all 11, and with that voter first it fails on all, as expected.

On real processes, both triggers then had lags of 5 and 4 s, in one run each.

**Cost:** A field of the setting `clock_history` and of the reports, from cluster version 6. The setting has up to 64 readings of about 30 bytes, and is written when one is new.
A leader imports another boot's offset 2 s after it has first read the setting, so a backup file with a low timestamp is unprotected for that much longer.

**A third remainder:** A model tester let a shard lose its quorum during such a write. The follower that had logged the offset, but not applied it, later led and took it as just made.
Another shard's rows went 52 to 53 s late, in four of four runs. A node could make its reading when it appends the entry. The expected failure is `TestUnappliedOffsetOfRightClocksDelaysNoRow`.
