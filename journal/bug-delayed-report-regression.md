# A delayed report makes a healthy node count as a restored disk

State: open

**Found by:** the simulation, in seed 7095042.

**How it showed:** Reports that the network had held for 40 s arrived after an erasure, and the receipt returned to `committed` for a while.
In the seed, erasure was reported after 52 s against a limit of 40.

**Cause:** The directory takes any report with watermarks below the cluster's for a restored disk, without asking whether a later report of
the same process has superseded it.

**What is left:** No fix was attempted. The error is on the safe side.

**Test:** `TestDelayedReportDoesNotCountAsARestoredDisk` in `internal/simulation`.
