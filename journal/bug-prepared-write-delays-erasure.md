# A shard without a quorum delays the erasure of other shards' rows

State: open

**Found by:** the project's own review of [unrelated failures that delay erasure](bug-unrelated-failure-delays-erasure.md).

**How it showed:** In a simulated cluster, the home shard of a cross-shard write lost its quorum after the `Prepare` was sent. Another row of
the healthy participant was purged, and the participant's GC threshold was still below that purge at the deadline. The purge was erased once
the quorum had returned.

Without the prepared write, the threshold advanced and no table held the row, but log segments on four nodes still did at the deadline.
That showed only if the leaderships had moved shortly before the quorum was lost.

**Cause:** A prepared write may commit at any later timestamp, so `advanceGC` keeps the whole shard's threshold below it until its home shard
decides. The log segments stayed behind an uncommitted entry, which the store now copies forward.

**What is left:** No fix was attempted, for lack of time.

**Test:** `TestPreparedWriteWithoutItsHomeShardHoldsBackNoGCThreshold` in `internal/simulation`, and
`TestShardWithoutAQuorumKeepsNoPurgedRowOfAnotherShard` for the log.
