# Other clients' writes evict a result before its retry

State: open

- Group: Outages and crashes
- Trigger: Writes with new client IDs exceed the budget of results; after splits and a restart, each part counts all of its parent's
- Effect: A retry after 30 s gets `REQUEST_EXPIRED`, so its outcome stays unknown
- Workaround: Reuse client IDs, as the clients do, or raise `--memory`

**Found by:** the project's own review; the journal admitted it, and a model tester of earlier leads showed it on real processes.

**How it showed:** On a node of 64 MiB, up to 400,000 writes with other client IDs followed one write. After 35 s its retry got `REQUEST_EXPIRED`
instead of the first result. It was not applied twice.

**Cause:** A shard whose results exceed their budget [evicts those older than 30 s](../state-memory-limits.md), although a retry is promised its
result for 10 minutes. By reading, splits followed by a restart reach the budget with far fewer client IDs, because each part then has a copy of its parent's results.

**Failed attempt:** A leader above the budget [refused the writes that add results](../state-memory-limits.md#the-refusal-that-was-undone). That [stopped other users](results-block-other-users.md),
and after a split and a restart [every purge](results-block-purges.md), for up to 10 minutes. It was undone before its release, because that outage is worse than an unknown outcome.

**Fix:** None. Moving results to disk is untried.

**Test:** The expected failure `TestRetryGetsItsFirstResultAfterWritesOfOtherClients` in `internal/simulation`.
