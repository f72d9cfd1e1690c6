# The last replica of a lost shard keeps purges of other shards from becoming erased

State: partly fixed

- Group: Erasure and access
- Trigger: `recover` has left a shard unavailable, and a node lacks its table or manifest, or its last replica has a write across shards, a seal, a hold or a merge
- Effect: Purges of other shards do not become `erased`
- Workaround: Empty the node that the receipt names and declare it destroyed (untested), or export into a new cluster

**Found by:** the model that fixed [the recovery beside a lost majority](lost-shard-blocks-recovery.md), in the simulation.

**How it showed:** After `recover --destroyed-nodes` and `recover finish`, a purge in an intact shard was not `erased` after four deadlines. Its receipt named the node with
the lost shard's last replica. With a checkpoint of that replica just before the power loss, it was erased.

**Cause:** A replica without a leader cannot release entries that it does not know to be committed. The node copies them to new segments with their old
watermark, and the log has one watermark for all keys. That is what remains of [an earlier bug](unrelated-failure-delays-erasure.md), but here no leader ever returns.

**Fix:** The copy of an entry that has only keys of lost shards gets the current time as its watermark. No receipt depends on it: every earlier purge of those keys
is `given_up`, and none can commit in the successor. Two designs were rejected by reading. Discarding the replica would destroy the last copy of its rows.
A second watermark in memory would fall at each restart, and turn `erased` receipts into `restored_disk`.

**What is left:** Receipts stay `committed` in these cases, because a file may hold a purged key or value:

- The lost shard's log has a key of another shard, as in a write across shards, or a command whose keys are not inspected: a seal, a hold, a merge, a restore or counters.
- The lost shard's checkpoint has an unresolved write.
- The shard was lost with a table or the manifest. A table that cannot be read may hold any key, because a split shares tables, and an absent one may return.

**Test:** `TestReplicaOfALostShardDelaysNoErasureInOtherShards` and `TestPurgeIsNotErasedWhileALostShardsLogHasItsValue` in `internal/simulation`, and
`TestEntryIsWithinSpansOnlyIfEveryKeyIs` in `internal/shard`. For the missing table, the expected failure at the end of `TestLogsThatAreSetAsideBesideALostShardKeepNoPurgedValue`.

**Cost:** In a successor with a lost shard, each copied entry is decoded. No format changes.
