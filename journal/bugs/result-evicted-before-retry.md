# Other clients' writes evict a result before its retry

State: open

**Found by:** the project's own review; the journal admitted it, and a model tester of earlier leads showed it on real processes.

**How it showed:** On a node of 64 MiB, up to 400,000 writes with other client IDs followed one write. After 35 s its retry got `REQUEST_EXPIRED`
instead of the first result. It was not applied twice.

**Cause:** A shard whose results exceed their budget [evicts those older than 30 s](../state-memory-limits.md), although a retry is promised its
result for 10 minutes.

**Fix:** None was tried. Results could move to disk, or a shard above the budget could refuse new client IDs.

**Test:** The expected failure `TestRetryGetsItsFirstResultAfterWritesOfOtherClients` in `internal/simulation`.
