# A merge before `upgrade finalize` broke intact backups

State: fixed

**Found by:** a model tester of the [log gaps](unfinalized-disks-record-no-gap.md). No release has it.

**How it showed:** At cluster version 5, a shard returned 12 s late from a power loss, and took over its right neighbor. `upgrade finalize` followed before the next change file.
The default restore was refused for 8 s with `a shard has lost writes`, and those 12 s could never be restored.

**Cause:** A merge limits only the logged gaps to their half. The target's unlogged gaps then apply to the source's keys, whose intact run ends inside them. The source's unlogged gaps are dropped.

**Failed attempt:** Limiting the target's unlogged gaps to its half made the test pass. But if both shards had returned to old disks, nothing then covered the source's keys, and a restore had a lost write
together with later ones. It was reverted.

The target cannot tell the two cases apart. A merge step of version 5 cannot carry the source's gaps, and a replica of the source that was moved for the merge does not have them.
The gaps' keys could not be logged at the finalization either, because that entry could outlive their erasure.

**Fix:** A merge waits until the change files of both shards have passed the unlogged gaps of both. It changes no gap.
The wait is that of [a marked bound](merge-breaks-backup.md), and so is what remains: a merge that an erasure needs does not outwait a long outage of uploads.

**Tests:** `TestMergeBeforeTheFinalizationKeepsOneBackupPeriod` in `internal/simulation`. `TestShardsOnOldDisksThatMergeBeforeTheFinalizationMixNoRestore` covers the failed attempt, with a merge that an erasure needs.
On four processes, the merge was refused while uploads failed, and the backups stayed one period.

**Cost:** Below cluster version 6, with a backup schedule, a merge after a recovery election waits for the next change files, at most for one history.
