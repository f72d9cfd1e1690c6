# The record of a restored disk keeps a purged shard bound

State: fixed

**Found by:** a model review of [the stored watermarks](known-bound-in-watermarks.md), and reproduced in the simulation.

**How it showed:** A node returned with an old disk, on which only the shard before a bound lagged. The row at the bound was deleted, and the bound was merged away before the node had
rewritten its files. At `erased`, the nodes' files had the key 1 to 7 times, in 18 of 18 runs.

**Cause:** `NodeRecord.regressed_watermarks` stored the lagging spans until the regression ended. The erasure of a bound covers only the records that were replaced by the time of its merge.

**Fix:** The record has one timestamp for all keys: the lowest watermark that is behind the cluster's. Ended regressions already had that form. The format is the same.

**Test:** `TestRegressedWatermarksKeepNoDeletedBound` in `internal/simulation`, which failed before the fix.

**Cost:** If one span of a restored disk is older than the rest, the purges of other keys since then also return to `committed` until the regression ends. Their times of erasure changed before, too.
