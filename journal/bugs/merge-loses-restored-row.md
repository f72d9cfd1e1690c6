# A merge loses a loaded row if the source's leader changes during the copy

State: fixed

**Found by:** a model tester of the storage engine.

**How it showed:** 30,000 rows were purged and restored by `purge undo`. The source's leader changed during `shard merge`, and the merged shard had
29,999 rows on all replicas. `verify` found no difference.

**Cause:** The copy resumes at a key and a timestamp. The garbage filter moves a loaded version to its origin unless the replica still has a tombstone
that covers the origin. One leader stored the origin as the position. The next one saw that version at its higher commit timestamp, and skipped it.

**Fix:** Only the versions at or below the copy's GC threshold differ between replicas. One chunk now has all of those of a key, and the position is at
least that threshold. A leader cancels the merge if it gets a lower position, which only an earlier release sets. The commit timestamp would be no stable
position, because a compaction may have rewritten it. Chunks of whole keys would have no bound.

**Test:** `TestCopyContinuesOnADifferentlyCompactedReplica` in `internal/lsm`. The simulation compares the rows of each finished merge with those of its frozen source.

**Cost:** None.
