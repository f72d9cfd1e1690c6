# A system shard's bound outlives the receipt that it names

State: fixed

**Found by:** the project's own review; the journal admitted it.

**How it showed:** A system shard splits at the row of a purge's name. The receipt expires, and the name stays in the bound. A bound in the index of
spans keeps up to 32 bytes of a purged prefix likewise.

**Cause:** Only a cross-shard range delete marked a [system shard's](../system-shards.md) bound, and any remaining row of the shard kept it. No node erased a merged one
from its manifest or cache file, and the directory's own end could not go at all.

**Fix:** From cluster version 5, system shards follow [the rule of data shards](../purged-bounds.md#which-bounds-go). The directory first splits at `purge` if it ends
at such a bound. The upgrade marks the automatic bounds that exist.

**Test:** `TestBoundOfASystemShardLeavesWithTheReceiptThatItNames` and `TestBoundAfterTheDirectoryLeavesWithItsReceipt` in `internal/simulation`. The first ran with automatic
merges turned off, which no server does; it now has them, and searches the files too.

**Cost:** A split, a merge and a cleanup on every node when the row at a bound expires. The bound goes after the expiry has left the history; no receipt waits for that.
