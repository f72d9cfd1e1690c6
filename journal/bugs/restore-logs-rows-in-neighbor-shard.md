# A restore logged a shard's rows on its neighbor's replicas, where their purge did not wait for them

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** The new cluster had a shard bound inside a span of the backup. A node with a replica of only one of the two shards stopped after the restore. A purge in the other shard
became `erased` while that node's log had its value, in three of three runs.

**Cause:** Each shard that a restore's command overlaps logged all of its records, and dropped those of other shards only as it applied them. The directory takes a shard's span for the keys that its logs can hold.

**Fix:** The leader clips the records to its shard before it proposes them. It clips the command's span too: a shard that merges before it applies the entry would otherwise take the other keys as complete, and skip their rows in the retry.
By reading, a split between the proposal and its entry still leaves the right half's rows in the left half's log. Both halves have the same replicas at that time.

**Test:** `TestErasedPurgeHasNoRestoredRowOnAnAbsentReplicaOfAnotherShard` in `internal/simulation`, which failed before the fix. The reproduction passes.

**Cost:** The leader copies a command of up to 2 MiB twice, only if it crosses a bound.
