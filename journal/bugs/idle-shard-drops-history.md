# An idle shard's index makes another shard's historical scans slow

State: open

- Group: Slow operations
- Trigger: The visibility indexes of several shards exceed their budget
- Effect: Scans of old timestamps stay over 10 times slower
- Workaround: Raise `--memory`

**Found by:** a model tester of the fixes for the visibility index. Release 0.10.0 lacks it.

**How it showed:** Two shards had 100,000 tombstones each, on a node of 256 MiB. One was never read. Historical scans of the other stayed 15 to 21 times slower.

**Cause:** The fix for [thrashing](visibility-index-thrashing.md) drops the oldest history of the largest index, whether or not that is in use. A scan never
rebuilds dropped history.

**Fix:** Shrinking unused indexes first left the ratio at 20, and was not kept; probably both lose their history before either is read. Scans below a region's
history would have to rebuild it. The earlier fix stays, because its bug made latest scans 50 times slower.

**Test:** The expected failure `TestIdleShardLeavesTheIndexedHistoryOfAnother` in `internal/lsm`.

**Cost:** None.
