# The time of erasure ignores a restored disk

State: fixed

**Found by:** a model tester who followed the leads of a review.

**How it showed:** A receipt returned to `committed` for a restored disk, and afterwards showed its first time of erasure again, at which
the rows had later been on a disk.

**Cause:** The time was that of the first mark that covers the purge, and a regression left no trace.

**Fix:** The cluster record keeps the watermark and the end of past regressions, and the time of erasure is raised to the end of each one
below the commit. The end is used, not the first mark after the start, because a mark can be computed before a regression and commit during
it. One timestamp stands for all keys, and beyond 32 entries the oldest two merge; both can only make a time later.

**Test:** `TestErasureTimeFollowsOnlyARestoredDiskThatHeldTheRows` in `internal/simulation`.

**Cost:** One new field in the cluster record, of up to 640 bytes.
