# A recent deletion in a lost shard keeps the purges of the previous shard from becoming erased

State: fixed

**Found by:** a model tester of restores and recoveries, on real processes. Release 0.11.0 has it too.

**How it showed:** The shard `["b/", "c/")` purged `b/p/`, and then lost its majority. After `recover --destroyed-nodes` and `recover finish`, a purge of `a/` was still
`committed` after five deadlines, although its values had left the disks. Without the purge of `b/p/`, it was `erased`.

**Cause:** The deletion [marks the shard's start key](../purged-bounds.md). A replica with a mark limits the watermark of its own span and of the previous shard, so that the stored
watermarks get no step at that key. Only a leader clears the mark, and a lost shard never has one. The fix for [its log](lost-shard-replica-blocks-erasure.md) missed this limit.

**Fix:** The mark of a lost shard limits only that shard's span. `erased` stays true for keys: every key with the start key as a prefix sorts at or after it, so none is in the
previous shard, and a purge that covers the start key overlaps the span that keeps its limit. The step in the watermarks adds only a key that the shard's descriptor keeps for good.
If a later recovery revives the shard and the bound is merged away, the step is that of [a known bug](known-bound-in-watermarks.md). A model tester found the key in `directory-cache`
for seconds after `erased` in four of four such runs, and in none of three on 0.11.0. The fix stays, because without it the previous shard's purges are never confirmed.
The bound at the lost shard's other end is [a separate bug](lost-shard-keeps-next-bound.md).

**Test:** `TestMarkedBoundOfALostShardDelaysNoErasureInThePreviousShard` in `internal/simulation`. It also searches the disks for the purged key and value.

**Cost:** A search of the lost spans for each marked replica. No format changes.
