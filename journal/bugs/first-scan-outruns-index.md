# The first scan after a restart or split precedes the visibility index

State: fixed

**Found by:** a model tester of storage.

**How it showed:** 100,000 tombstones hid 100 rows each. The first scan of 50 rows took 168 to 386 ms after a split, and about 300 ms after a restart,
against about 1 ms without the deletes. Five seconds later it was fast.

**Cause:** A split discards the regions of the shard that keeps its ID, and a start builds only 16 steps for each tombstone. The background builds the
rest, and reads do not wait for it.

**Fix:** Both halves of a split keep their parts of the regions. A group that crosses the split key is left out, because dividing it needs its rows.
A start indexes all spans that its search finds before the node serves. A compaction that moved a loaded version to its origin discarded all regions too. It now moves none within them.

A promotion and a snapshot wait for only 16 steps for each tombstone; [waiting for 512](promotion-waits-for-disk.md) was undone. The background does the rest, and
[a scan can still precede that](large-span-outruns-index.md).

**Test:** `TestFirstScanAfterARestartOrSplitDoesNotNeedTheBackground`, `TestSplitDoesNotReadTheIndexedRowsAgain`, `TestCompactionThatRewritesLoadedRowsKeepsTheIndex` and
`TestOnlyAStartIndexesWithoutABound` in
`internal/lsm`. `TestIndexedScansMatchReferenceMapAcrossSplitsMergesAndUndos` compares the rows. On real processes the ratios were 1.2 after splits and 0.9 after restarts.

**Cost:** A node with 10,000,000 such rows was ready after 2.2 to 2.4 s instead of 1.3 to 1.6 s (one run each, on a busy machine). It indexes its shards one after another.
