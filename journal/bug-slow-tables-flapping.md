# Equally slow tables make leaderships and `status` flap

State: open

**Found by:** a model tester of splits and disks.

**How it showed:** During imports into five nodes whose `tables/` devices all wrote 2 MiB/s, six shards had 52 to 55 elections in 70 s, against
9 to 16 with `c2d327b`. `status` alternated between `AVAILABLE` and `UNAVAILABLE`. No answer was wrong, and writes progressed about as before.

**Cause:** The nodes' flushes pause the applies at different times. [A lagging leader](bug-split-on-stalled-tables.md) hands over to a follower
that is between two flushes, and `GetDiskFault` has no hysteresis. By reading, the pause also counts as disk delay without the peak that
[damps file operations](bug-hung-tables-reads.md).

**Failed attempt:** Without the lagging leader's handover, the first test below still has 17 elections instead of 30.

**What is left:** The lag, the pause and the disk fault each need a recent peak. That was not built, for lack of time. The changes that caused
this stay, because without them one stalled volume stops a shard for good.

**Test:** `TestEquallySlowFlushesCauseNoSeriesOfTransfers` and `TestSteadilySlowTablesReportAStableDiskFault` in `internal/store`.
