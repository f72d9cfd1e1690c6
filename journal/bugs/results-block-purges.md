# After a split and a restart, stored results block every purge

State: fixed

**Found by:** a model tester of the newest fixes, on real processes. No release has it.

**How it showed:** On one node of 64 MiB, 30,000 client IDs wrote without a refusal. After a split into 8 shards and a restart, purges, deletes and the puts of new clients failed
with `OVERLOADED`. So they did with 2,000 IDs and 128 shards. Without a split, 16,000 IDs in one shard stopped the purges of another that had 100,000.

**Cause:** [The refusal above the budget of results](../state-memory-limits.md#the-refusal-that-was-undone) assumed that only admitted writes take a shard past its limit.
But after a restart each part of a split is charged for all results of its parent, and a shard's limit drops when other shards grow.

**Fix:** The refusal and [its reserves](results-block-other-users.md) are undone. A shard above its limit evicts its oldest results again, and refuses no write for them.
`TestResultsOfSingleUseClientsStayWithinTheirBudget` again allows 25% of the memory; the refusal had needed 30%.

**Tests:** `TestResultsBlockNoWriteAfterSplitsAndARestart` and `TestResultsOfSingleUseClientsBlockNoWrite` in `internal/simulation`.

**Cost:** [A retry after 30 s can again get `REQUEST_EXPIRED`](result-evicted-before-retry.md), and [the results of the last 30 s again have no bound](known-tombstone-memory.md). No format changes.
