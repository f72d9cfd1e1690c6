# A node that is far behind the erasure schedule keeps a purged bound in its manifest

State: fixed

**Found by:** a model, in the simulation, while it tested the removal of bounds.

**How it showed:** Each compaction of one node took three erasure deadlines. When a purge of a bound was finally `erased`, that node's manifest had one tombstone
that ended at the bound.

**Cause:** A shard dropped its `RemovedBound` two erasure deadlines behind the GC threshold, whether or not every replica had finished.
The ordinary watermark ignores the bounds of tombstones in the manifest.

**Fix:** From cluster version 5, the leader logs the cluster's watermark for its keys with each step of the GC threshold. The shard keeps every `RemovedBound` above it.

**Test:** `TestLaggingNodeKeepsNoDeletedBound` in `internal/simulation`.

**Cost:** A gated field of 10 bytes in `AdvanceGC`, while the shard has a removed bound.
