# A node that is far behind the erasure schedule keeps a purged bound in its manifest

State: open

**Found by:** a model, in the simulation, while it tested the removal of bounds.

**How it showed:** Each compaction of one node took three erasure deadlines. When a purge of a bound was finally `erased`, that node's manifest had one tombstone
that ended at the bound. With compactions of up to two deadlines, no file had the key.

**Cause:** By reading, a shard drops its `RemovedBound` two erasure deadlines behind the GC threshold, whether or not every replica has finished.
The ordinary watermark then ignores the bounds of tombstones in the manifest.

**Fix:** None was tried. The bound must stay until the cluster's watermark has passed it, which the leader would have to log.

**Test:** `TestLaggingNodeKeepsNoDeletedBound` in `internal/simulation`, which is expected to fail.

**Cost:** None.
