# A recovery gave up the purges between old power losses

State: fixed

**Found by:** a model tester of the [log gaps](lost-purge-reported-erased.md). No release has it.

**How it showed:** A shard under a legal hold had 19 power losses with a purge after each. `recover` gave up the oldest three. Two power losses and a merge of 18 shards did the same.

**Cause:** Beyond 16 gaps, the oldest two became one that covered the time between them.

**Fix:** The limit is gone.

**Test:** `TestManyLogGapsCoverOnlyTheirOwnTimes` in `internal/shard` replaces the test of the limit. On three processes, all 19 purges were kept.

**Cost:** 21 bytes of metadata for each recovery election of the shard and of those merged into it, until that time is erased.
