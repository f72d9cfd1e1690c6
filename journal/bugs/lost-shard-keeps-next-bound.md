# The start key of the shard after a lost one is never erased

State: open

- Group: Erasure and access
- Trigger: `recover` has left a shard unavailable, and the last row with the next shard's start key as a prefix is deleted
- Effect: That key stays on the disks, and purges from it to the next remaining row do not become `erased`
- Workaround: Export into a new cluster

**Found by:** the model that fixed [the limit of a lost shard's own bound](lost-shard-bound-blocks-erasure.md), by reading, and then once on real processes.

**How it showed:** With `["b/", "c/")` lost, a purge of all rows of `c/` was still `committed` after four deadlines. The receipt is right, because the bound `c/` remains.
The cluster later split the shard at its first new row. A purge after that row was `erased` in 35 s, with a deadline of 20 s; that delay was not examined.
By reading, later purges between the bound and that split stay `committed` too.

**Cause:** A purged bound leaves only by [a merge into the previous shard](../purged-bounds.md), which here has no leader. The key is also the end of the lost shard,
in the directory and in the files of its last replica.

**Fix:** None was attempted. Lifting the limit would report a key as erased that is on the disks. Removing the key needs a change of the lost shard's descriptor without its log.

**Test:** `TestPurgedBoundAfterALostShardIsErased` in `internal/simulation`, which is expected to fail.
