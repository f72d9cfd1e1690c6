# A system shard's bound outlives the receipt that it names

State: open

**Found by:** the project's own review; the journal admitted it.

**How it showed:** A system shard splits at the row of a purge's name. The receipt expires, and the name stays in the bound. A bound in the index of
spans keeps up to 32 bytes of a purged prefix likewise.

**Cause:** Nothing merges a [system shard's](../system-shards.md) bound away when its row leaves.

**Fix:** None was tried. Such bounds could be merged away, as those of data shards are.

**Test:** The expected failure `TestBoundOfASystemShardLeavesWithTheReceiptThatItNames` in `internal/simulation`.
