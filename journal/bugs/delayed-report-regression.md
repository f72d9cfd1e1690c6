# A delayed report makes a healthy node count as a restored disk

State: fixed

**Found by:** the simulation, in seed 7095042.

**How it showed:** Reports that the network had held for 40 s arrived after an erasure, and the receipt returned to `committed` for a while.
In the seed, erasure was reported after 52 s against a limit of 40.

**Cause:** The directory took any report with watermarks below the cluster's for a restored disk, without asking whether a later report of
the same process had superseded it.

**Fix:** The service refuses a report whose epoch is below that of the same process's latest one. Reports of another process still count,
because it may run on a copy of the disk.

**Test:** `TestDelayedReportDoesNotCountAsARestoredDisk` in `internal/simulation`, which scripts the seed's schedule.

**Cost:** None.
