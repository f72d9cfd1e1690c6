# A shard that splits while its leader's tables volume is stalled stays down

State: fixed

**Found by:** a model tester of the storage fixes. `128b67c` has it too.

**How it showed:** With `tables/` frozen on one node of a lightly loaded cluster, a shard that it led was split. The shard served no get and
no purge for the 105 s observed, although four voters were healthy and `status` said `AVAILABLE`.

**Cause:** Only a pause for full write buffers [counted as a stall of the tables](stalled-tables.md). The split's apply blocks on the
tables, so the shard's buffer stopped growing and no pause started. `transferIfIneligible` ignored the leader's own lag.

**Fix:** An [unfinished file operation](hung-tables-reads.md) counts as disk delay. An apply can also wait without one, for disk space or
behind a long checkpoint, so a leader that lags by 3 s hands that shard to a follower that lags by less than 1 s.

**Test:** `TestShardThatSplitsOnStalledTablesServesGets` and `TestEquallyLaggingReplicasKeepTheirLeader` in `internal/store`.

**Cost:** The shard still waits for about 3 s.
