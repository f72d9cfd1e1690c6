# A shard without a quorum delayed the erasure of other shards' rows

State: fixed

**Found by:** the project's own review of [unrelated failures that delay erasure](unrelated-failure-delays-erasure.md).

**How it showed:** In a simulated cluster, the home shard of a cross-shard write lost its quorum after the `Prepare` was sent. Another row of
the healthy participant was purged, and was still on disk at the deadline. Without the prepared write, no table held the row, but log segments on four
nodes did, if the leaderships had moved shortly before the quorum was lost.

**Causes:**

1. A prepared write may commit at any later timestamp, so `advanceGC` keeps the whole shard's threshold below it.
2. A node's shards share its log, whose segments retire in order. The shard without a quorum had an entry that four replicas did not know to be committed, so no
   checkpoint could release its segment or any later one. The store copied such entries forward only when the log was too large.

**Fixes:**

1. A *read threshold* passes unresolved writes. Reads, preconditions and new holds obey it, and a compaction removes the versions that are hidden at it. Tombstones
   and point deletes stay until the GC threshold passes them, so a late write is hidden exactly as it would have been. The GC threshold then goes to the read threshold in one step:
   in between, a watermark would miss a late version whose successor is gone.
2. The store also copies the entries forward when the log is due for erasure. A copied entry without a value has no watermark, so it delays no receipt.

Raising the GC threshold itself was rejected. The tree would drop the tombstone that covers a late write, which would then reappear.
A first version also copied the logs of a node with absent files, and `TestFileThatIsAbsentOnThreeNodesForOneStartLosesNoWrite` lost a write: the segments that returned no longer
joined the others. Such a node keeps its old files until it is repaired, and now its log too.

The unresolved write's own values stay, as do those of uncommitted entries and the keys of point deletes. Since those values may be of any shard,
[receipts still wait](unrelated-failure-delays-erasure.md) for them.

**Tests:** `TestPreparedWriteWithoutItsHomeShardKeepsNoPurgedRow`, `TestWriteThatIsResolvedBelowTheReadThresholdKeepsItsOrder`,
`TestShardWithoutAQuorumKeepsNoPurgedRowOfAnotherShard` and `TestUncommittedValueKeepsNoPurgedRowOfAnotherShard` in `internal/simulation`; `TestReadThresholdPassesPreparedWrites` in `internal/shard`;
`TestErasureAtTheReadThresholdKeepsWhatHidesALateWrite` in `internal/lsm`. The first replaces a test of the GC threshold alone, and also searches the disks.

**Cost:** One field in `advance_gc`, and one in the metadata. While a write stays unresolved for longer than the history, its shards rewrite all their old tables in each period of
erasure and after each restart. While an uncommitted value is overdue, its nodes release their whole log once per eighth of the time from the history to the deadline. Neither was measured.
