# A long run of simulation seeds exhausted the memory

State: fixed

**Found by:** CI; a model tester traced it. A node's memory was not affected.

**How it showed:** The heap of one process grew to 69 GB.

**Cause:** A stale pointer to a pooled read chained the finished clusters, and a coroutine that was never stopped [rooted the chain](../memory-of-the-seeds.md#cause).

**Fix:** The list of unconfirmed reads clears `last` when it becomes empty, and a scenario stops its recovery operator.

**Test:** `TestEmptyConfirmationListKeepsNoRead`, `TestFinishedScenarioIsCollected`.
