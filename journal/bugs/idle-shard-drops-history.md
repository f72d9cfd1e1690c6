# An idle shard's index made another shard's historical scans slow

State: fixed

**Found by:** a model tester of the fixes for the visibility index. No release had the bug.

**How it showed:** Two shards had 100,000 tombstones each, on a node of 256 MiB. One was never read. Historical scans of the other stayed 15 to 21 times slower.

**Cause:** The fix for [thrashing](visibility-index-thrashing.md) drops the oldest history of the largest index, whether or not that is in use. A scan never
rebuilds dropped history.

**Fix:** Unused indexes lose their history first. If that frees too little, those in use still lose theirs for good, as [does one that nearly fills the
budget](large-span-outruns-index.md).

**Test:** `TestUnusedAccountIsShrunkBeforeALargerOneInUse` in `internal/membudget`.

**Cost:** None.
