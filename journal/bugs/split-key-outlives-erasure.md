# A shard's bound keeps the key of an erased row

State: partly fixed

- Group: Erasure and access
- Trigger: An operator chose a shard's bound at a row's key, and the row was deleted before cluster version 4
- Effect: The bound keeps that key
- Workaround: Run `tidemark shard merge`.

**Found by:** a model review, and reproduced in the simulation.

**How it showed:** A shard split at the key that it chose itself, and all its rows were purged. When the receipt said `erased`, the node's files still held the
rows' common key prefix. No value stayed.

**Cause:** An automatic split takes the shortest separator of two sampled keys: their common prefix and one more byte, which can be the whole key. Descriptors
and routes kept that bound for ever, because shards never merged.

**Fix:** No choice of the key helps: every key between two keys begins with their common prefix. A [merge](../merges.md#purged-boundaries) now removes the bound once
the purge has left the history, and `erased` [waits until it has left every node](../purged-bounds.md). An automatic split takes a prefix of a visible row, because its
samples include deleted versions.

A node's `data-loss` file kept the span that a shard had before its later splits. The cleanup after a merge now ends each such span at a present bound. A narrower
span can only make an election wait.

**What is left:** [The plan of a recovery](recovery-plan-keeps-bound.md) and [a policy's receipts](known-bound-in-policy-receipt.md) keep former bounds, and so do
[the stored watermarks](known-bound-in-watermarks.md) if the erasure is late.

A bound that an operator chose stays if its rows were deleted before cluster version 4; `shard merge` removes it. No upgrade can tell it from a bound that never was a row's key:
once the deletion is erased, each shard has a manual bound, no row with that prefix, and the time of some first deletion. Marking both would move or remove the second, which the manual says stays.

**Test:** `TestPurgedBoundaryLeavesEveryFile`, `TestSplitBySizeTakesNoKeyOfADeletedRow`, `TestShardBoundKeepsNoKeyOfAnErasedRow`, `TestRecordOfLostDataKeepsNoDeletedBound`
and `TestPurgeWaitsForItsBoundOnANodeThatFailsAfterTheMerge` in `internal/simulation`. `TestManualBoundOfARowDeletedBeforeAnUpgradeLeavesEveryFile`
has both kinds of manual bound and the workaround, and is expected to fail.

**Cost:** A node that has lost data may rewrite `data-loss` once for each removed bound.
