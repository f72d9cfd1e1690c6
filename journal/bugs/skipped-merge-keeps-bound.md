# A node that skipped a merge could report its purged bound as erased

State: fixed

**Found by:** a model's second reading of [an argument](../route-tree.md#wrong-guesses) that had replaced part of an invariant. No run has shown it.

**How it showed:** By reasoning: a lagging node skips a merged descriptor for that of a later split, and so keeps the merge's source until the split's other part is recorded.
If that part's leader cannot report for a while, the node saves its cache file with the source's start key, and reports the bound as erased. The watermark can then pass before the file's next write.

**Cause:** The argument showed that the directory has the part before the watermark moves, but not that every cache file has.

**Fix:** A node starts no cleanup for a bound while its copy has a descriptor after keys that have none. The simulation's invariant excuses a kept source only in such a copy, or if a later split has the same key.

**Test:** `TestCopyThatSkipsAMergeKnowsThatItMayKeepTheSource` in `internal/directory/catalog` checks the condition. No scripted test reaches the whole sequence.

**Cost:** One pass over the descriptors for each erasure of bounds.
