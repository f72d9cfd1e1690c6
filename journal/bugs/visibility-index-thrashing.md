# Two shards evict each other's visibility index

State: open

**Found by:** a model tester of storage.

**How it showed:** Two shards with 100,000 tombstones each had one leader of 256 MiB. Their latest scans stayed about 50 times slower than those of a
shard without deletes. One such shard alone was fast.

**Cause:** A region drops its history only if it exceeds three quarters of the node's budget by itself. Otherwise the budget evicts a whole shard,
whose next scan rebuilds all its history and evicts the other.

**Fix:** None was tried. Under pressure, every shard could drop its oldest history first.

**Test:** The expected failure `TestLatestScansOfTwoShardsStayCheapUnderOneIndexBudget` in `internal/lsm`.
