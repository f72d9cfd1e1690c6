# A shard that splits while its leader's tables volume is stalled stays down

State: open

**Found by:** a model tester of the storage fixes. `128b67c` has it too.

**How it showed:** With `tables/` frozen on one node of a lightly loaded cluster, a shard that it led was split. The shard served no get and
no purge for the 105 s observed, although four voters were healthy and `status` said `AVAILABLE`.

**Cause:** Only a pause for full write buffers [counts as a stall of the tables](bug-stalled-tables.md). The split's apply blocks on the
tables, so the shard's buffer stops growing and no pause starts. `transferIfIneligible` ignores the leader's own lag. By reading, a
membership change blocks in the same way behind a running checkpoint.

**What is left:** No fix was attempted, for lack of time. The age of the oldest blocked apply, checkpoint or manifest commit could count as
disk delay, or a leader that lags for seconds could hand over to a follower that does not.

**Test:** `TestShardThatSplitsOnStalledTablesServesGets` in `internal/store`.
