# Range tombstones take a node far beyond its memory

State: partly fixed

- Group: Outages and crashes
- Trigger: The writes of 30 s, each with a new client ID, or writes with IDs ahead of the clocks, have more results than `--memory` holds
- Effect: Nodes exceed `--memory`
- Workaround: Reuse client IDs, as the clients do

**Found by:** the project's own review; the manual or the journal admitted it, and a model tester of access and limits showed it on real
processes.

**How it showed:** 80 purges of 1,000 spans with bounds of 2 KiB took every node to 700 MiB under `--memory 128MiB`, also after a restart.

**Cause:** The tombstone index is wholly in memory until compactions drop the tombstones, and admission did not consider it.

**Fix:** Tombstones have a quarter of the store's memory. Once that is used, a leader refuses writes and prepared parts of over 16 spans, on
the shards that have more than an equal share. Purges of up to 16 spans always pass, and
[so do those of a user with few large ones](neighbor-blocks-large-purge.md). The same 80 purges
now peak at 125 MiB: 3 succeed and 77 are refused. The code is `INVALID_ARGUMENT`. `OVERLOADED` would make
callers retry for hours, and each retry of a cross-shard purge would block the reads of its other parts for 3 s.

The first reproduction sends no cutoff, so today's API refuses all of its purges, with or without this fix. The rerun added one.

**Second fix:** Splitting the refused purges into purges of 16 spans again took the nodes above 600 MiB. Those now use reserves too, seals have a budget, and
results are evicted early. [The decision](../state-memory-limits.md) has the options and the measurement.

**Failed attempt:** Refusing the writes that add results bounded the results of any age, but [blocked purges](results-block-purges.md), and was undone.

**What is left:** The results of the last 30 s have no bound, nor have those whose IDs are ahead of the clocks. The purges that are in flight when a limit is reached pass it.
A follower with less `--memory` than its leader has no say.

**Tests:** `tombstone_limit_test.go` and `state_memory_test.go` in `internal/store`, and `state_memory_test.go` in `internal/simulation`.
The expected failure `TestRecentResultsStayWithinTheirBudget` there shows the results of the last 30 s, and `TestFollowerWithLessMemoryStaysWithinItsTombstoneBudget` in `internal/store` shows the follower.

**Cost:** New refusals of purges and seals once their budgets are used, and `REQUEST_EXPIRED` for [the retry of an evicted result](result-evicted-before-retry.md). The CPU time was not measured.
