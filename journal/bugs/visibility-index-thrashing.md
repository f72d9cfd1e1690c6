# Two shards evict each other's visibility index

State: fixed

**Found by:** a model tester of storage.

**How it showed:** Two shards with 100,000 tombstones each had one leader of 256 MiB. Their latest scans stayed about 50 times slower than those of a
shard without deletes. One such shard alone was fast.

**Cause:** A region drops its history only if it exceeds three quarters of the node's budget by itself. Otherwise the budget evicts a whole shard,
whose next scan rebuilds all its history and evicts the other.

**Fix:** Over its budget, a node removes the oldest third of the history from its largest index that has any. It evicts a whole shard only once none has.

**Test:** `TestLatestScansOfTwoShardsStayCheapUnderOneIndexBudget` in `internal/lsm`. On real processes the ratio was 1.1, and none of 80 scans reached 10.

**Cost:** A busy shard may lose old history while an idle one keeps its latest groups. A scan at a dropped timestamp pays for the rows that it skips.
