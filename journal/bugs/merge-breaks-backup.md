# A merge after a power loss broke intact backups

State: partly fixed

- Group: Outages and crashes
- Trigger: After a power loss, a shard returns later than its neighbor, their deleted bound is due for erasure, and no change file is written for a sixteenth of the time between `--history` and `--erasure-deadline`
- Effect: The delay cannot be restored, nor the default until a new base
- Workaround: Wait for the new base.

**Found by:** a model tester of the [log gaps](lost-purge-reported-erased.md). No release has it.

**How it showed:** After a power loss, one shard returned 12 s after its neighbor, and they merged within seconds. The default restore was refused for 8 s with `a shard has lost writes`,
and those 12 s could never be restored.

**Cause:** A gap had no keys. The merged shard's first piece named the late shard's gap for the neighbor's keys too, whose own run ended inside it and so counted as lost.

**Fix:** A merge limits each gap to its half, and a piece ends where the gaps of its keys differ. The former bound may be a user's key. So the gap keeps it only until the GC threshold reaches
the gap's end, after which no change of that time can be read. A later deletion is not erased before that. Plans and the gaps in backup files get no keys.

A first attempt also kept a bound that a deletion had already marked. `TestLogGapKeepsNoDeletedBound` found it in the manifest after `erased`. Waiting for the GC threshold could miss the deadline,
so such a merge still gives each gap to both halves, as does the merge of a held source with its earlier merges.

A merge at a marked bound therefore waits until the change files of both shards have passed the gaps of both, or the history has. The target's leader sends its gaps' ends and its progress, and the source decides.
A later piece that repeats that time does no harm, because the earlier runs already pass the gap. If an erasure needs the merge, the wait ends after a sixteenth of the time between `--history` and `--erasure-deadline`, 75 min by default.

Counting that from the oldest gap of either shard failed in the simulation: the early shard's gap had used it up when the late one returned. It counts from the oldest gap that its own shard's files have not passed.

**Remains:** The bug shows if an erasure needs the merge, and no change file of a shard can be written for that long after its return. A longer wait could miss the deadline.
With under 128 s between `--history` and `--erasure-deadline`, the wait is shorter than a round of 8 s. A leader of release 0.12.0 does not wait, nor send its gaps.

**Tests:** `TestMergeWithAShardThatReturnedLateKeepsOneBackupPeriod`, `TestDeletedBoundLeavesItsShardInTimeWhileChangeFilesFailAfterPowerLosses` and `TestMergeOfADueBoundKeepsOneBackupPeriod` in `internal/simulation`.
The last one's long outage is expected to fail. On four processes, the backups stayed one period, and had two without the wait if the bound was deleted.

**Cost:** Up to two keys for each gap in a merged shard's metadata, for one history. One more piece for each former bound, once.
After a recovery election, a merge at a marked bound waits for the next change files. Its requests have 8 bytes more for each gap, in a field that earlier releases ignore.
