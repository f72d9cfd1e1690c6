# The last replica of a lost shard keeps purges of other shards from becoming erased

State: open

**Found by:** the model that fixed [the recovery beside a lost majority](lost-shard-blocks-recovery.md), in the simulation.

**How it showed:** After `recover --destroyed-nodes` and `recover finish`, a purge in an intact shard was not `erased` after four deadlines. Its receipt named the node with
the lost shard's last replica. With a checkpoint of that replica just before the power loss, it was erased.

**Cause:** Not confirmed. The node's log has one watermark for all keys, and a replica without a leader cannot release entries that it does not know to be committed.
That is what remains of [an earlier bug](unrelated-failure-delays-erasure.md), but here no leader ever returns.

**Fix:** None was tried. Discarding the replica in the plan would destroy the last copy of its rows. By reading, emptying that node and declaring it destroyed ends the delay.

**Test:** The expected failure `TestReplicaOfALostShardDelaysNoErasureInOtherShards` in `internal/simulation`.
