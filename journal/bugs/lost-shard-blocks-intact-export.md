# A write whose home shard is lost blocks the reads of intact shards for ever

State: open

**Found by:** a model tester of the fixes for recoveries.

**How it showed:** Clients wrote batches across shards as the power failed, and one shard lost its majority. After `recover --destroyed-nodes`, exports and
counts of an intact shard timed out, in three of three runs.

**Cause:** A prepared part waits for the decision of its home shard, which never serves again. The write may have been acknowledged, so the part is not
discarded.

**Fix:** None was tried. The recovery could commit or abort such parts by the surviving logs of all their shards, and report those that it cannot decide.

**Test:** The expected failure `TestIntactShardIsReadableAfterTheHomeShardOfItsPreparedWriteIsLost` in `internal/simulation`.

**Cost:** None.
