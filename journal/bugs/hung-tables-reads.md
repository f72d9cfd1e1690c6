# A leader whose tables device hangs keeps its shard, and gets fail

State: fixed

**Found by:** a model tester of the storage.

**How it showed:** With the block device under one leader's `tables/` stopped, 12 of 12 gets of uncached rows timed out over 60 s, while
`status` said `AVAILABLE`. One conditional put then blocked the shard's writes too.

**Cause:** Disk health was the log's sync delay, or [a pause for full write buffers](stalled-tables.md). Nothing measured a table
operation that had not returned.

**Fix:** The age of the oldest unfinished file operation on `tables/` counts as disk delay from its third second on. Single operations are
measured, not tasks, so a long compaction does not count. The delay is compared with the peers' as before, but one above 10 s always
counts: three hung disks would otherwise excuse each other. On the same device, all 12 gets now succeed.

**Failed attempt:** Reporting only the current age. Equally slow nodes have their slow operations at different times, so each looked like
the only slow one. With simulated operations of 3 to 5 s on all five nodes, one shard had 58 elections in five minutes. A node now reports
its peak of the last 10 to 20 s, and the same run has none.

**Test:** `TestLeaderWhoseTableReadHangsHandsOver`, `TestLeaderHandsOverAlthoughTwoOtherDisksHang` and
`TestSlowTablesCauseNoSeriesOfTransfers` in `internal/store`.

**Cost:** Two atomic additions per file operation, not measured. Gets wait for about 2.5 s, or 12 s if three disks hang. After one operation
of over 2.25 s, a node leads nothing for 10 to 20 s and then for its probation.
