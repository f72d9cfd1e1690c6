# A recent deletion in a lost shard keeps the purges of the previous shard from becoming erased

State: open

**Found by:** a model tester of restores and recoveries, on real processes. Release 0.11.0 has it too.

**How it showed:** The shard `["b/", "c/")` purged `b/p/`, and then lost its majority. After `recover --destroyed-nodes` and `recover finish`, a purge of `a/` was still
`committed` after five deadlines, although its values had left the disks. Without the purge of `b/p/`, it was `erased`.

**Cause:** The deletion [marks the shard's start key](../purged-bounds.md). A replica with a mark limits the watermark of its own span and of the previous shard, so that the stored
watermarks get no step at that key. Only a leader clears the mark, and a lost shard never has one. The fix for [its log](lost-shard-replica-blocks-erasure.md) missed this limit.

**Test:** `TestMarkedBoundOfALostShardDelaysNoErasureInThePreviousShard` in `internal/simulation`, which is expected to fail.
