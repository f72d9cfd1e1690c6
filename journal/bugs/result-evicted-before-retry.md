# Other clients' writes evict a result before its retry

State: fixed

**Found by:** the project's own review; the journal admitted it, and a model tester of earlier leads showed it on real processes.

**How it showed:** On a node of 64 MiB, up to 400,000 writes with other client IDs followed one write. After 35 s its retry got `REQUEST_EXPIRED`
instead of the first result. It was not applied twice.

**Cause:** A shard whose results exceeded their budget evicted those older than 30 s, although a retry is promised its result for 10 minutes.
Only that eviction gives the message with which an audit once failed its `recovery` promise, unless clocks were ahead or the cluster was restored.

**Fix:** The early eviction is deleted. Above the budget, a leader [refuses the writes that add results](../state-memory-limits.md#results) as `OVERLOADED`.

**Tests:** `result_memory_test.go` in `internal/simulation`, and `TestResultsOfSingleUseClientsStayWithinTheirBudget` in `internal/store`.

**Cost:** Availability. Once single-use client IDs have filled the budget, the shard refuses the puts of all new clients, with TLS [only beyond their user's reserve](results-block-other-users.md), until results expire, which takes up to 10 minutes.
Known clients and deletes continue. Results may take 1.5 times their budget, and the reserves more.
