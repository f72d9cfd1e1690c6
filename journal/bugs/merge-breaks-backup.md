# A merge after a power loss broke intact backups

State: partly fixed

**Found by:** a model tester of the [log gaps](lost-purge-reported-erased.md). No release has it.

**How it showed:** After a power loss, one shard returned 12 s after its neighbor, and they merged within seconds. The default restore was refused for 8 s with `a shard has lost writes`,
and those 12 s could never be restored.

**Cause:** A gap had no keys. The merged shard's first piece named the late shard's gap for the neighbor's keys too, whose own run ended inside it and so counted as lost.

**Fix:** A merge limits each gap to its half, and a piece ends where the gaps of its keys differ. The former bound may be a user's key. So the gap keeps it only until the GC threshold reaches
the gap's end, after which no change of that time can be read. A later deletion is not erased before that. Plans and the gaps in backup files get no keys.

A first attempt also kept a bound that a deletion had already marked. `TestLogGapKeepsNoDeletedBound` found it in the manifest after `erased`. Waiting for the GC threshold could miss the deadline,
so such a merge still gives each gap to both halves, as does the merge of a held source with its earlier merges.

**Remains:** The bug shows if such a merge comes before the late shard's next change file. Left to try: drop the key as soon as the change files have passed the gap, and let the erasure wait for that.

**Tests:** `TestMergeWithAShardThatReturnedLateKeepsOneBackupPeriod` in `internal/simulation`, whose case with a deleted bound is expected to fail. On four processes, the backups stayed one period.

**Cost:** Up to two keys for each gap in a merged shard's metadata, for one history. One more piece for each former bound, once.
