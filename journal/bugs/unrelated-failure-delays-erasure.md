# A dead node that never held a replica delays every receipt

State: partly fixed

- Group: Erasure and access
- Trigger: A shard without a quorum has an unfinished write
- Effect: No purge is reported `erased`
- Workaround: Restore the quorum

**Found by:** an earlier review, whose fix was partial.

**How it showed:** No file held the purged row, but the receipt was not `erased` by its deadline while a spare node was down.

**Cause:** The cluster's watermark is the minimum over all nodes, and the directory does not know which spans a silent node's files can hold.

**Why the directory's records cannot decide it:** Take a second run, in which a delayed move order reaches the shard's leader just after the spare's last report. The spare
loses its links to the directory, accepts the snapshot and dies, and the leader cancels the move before it reports. A node admits a learner by its own copy of the records, so nothing prevents that.
The directory has the same records and reports of nodes in both runs, and in the second the spare's disk holds the row. `erased` would be false there.

**Fix:** Each shard records which nodes have received its rows, and [rounds end without a silent node](../absent-nodes.md).

**What is left:** Receipts wait while a shard without a quorum has an unresolved write or an uncommitted value. Such a write can hold values of other shards, and the watermarks do not say of which.
The rows of healthy shards [leave the disks in time](prepared-write-delays-erasure.md) in both cases.

**Tests:** `TestDeadNodeThatNeverHeldAReplicaDelaysNoErasure` and, for the unresolved write, the last check of `TestPreparedWriteWithoutItsHomeShardKeepsNoPurgedRow` in `internal/simulation`.
