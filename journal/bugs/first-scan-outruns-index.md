# The first scan after a restart or split precedes the visibility index

State: open

**Found by:** a model tester of storage.

**How it showed:** 100,000 tombstones hid 100 rows each. The first scan of 50 rows took 168 to 386 ms after a split, and about 300 ms after a restart,
against about 1 ms without the deletes. Five seconds later it was fast.

**Cause:** A split discards the regions of the shard that keeps its ID, and a start builds only 16 steps for each tombstone. The background builds the
rest, and reads do not wait for it.

**Fix:** None was tried. A split could clip the regions, and a node could lead only once the spans that its search has found are indexed.

**Test:** The expected failure `TestFirstScanAfterARestartOrSplitDoesNotNeedTheBackground` in `internal/lsm`.
