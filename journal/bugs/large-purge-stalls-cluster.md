# A purge of 1,200 or more shards stalls every tenant

State: open

**Found by:** a model tester of the merges of purged bounds.

**How it showed:** One purge covered 1,200 to 2,000 shards of one row each, on five local nodes with `--history 4s`. From 10 s after the commit, requests of
other tenants took 4.7 s or longer, and with 2,000 shards timed out after 30 s. After a purge of one shard the slowest took 186 ms. No row was lost. 0.11.0 has it too.

**Cause:** Each finished checkpoint and each finished compaction planned the compaction of every waiting shard again, on the event loop, even with no free slot.
Each finished checkpoint also visited every replica that pinned the log. These took 66% and 10% of the CPU samples. Both are quadratic in a node's replicas.

**Test:** `TestStepsOfACheckpointBurstAreLinearInTheShardCount` in `internal/store` is expected to fail.
