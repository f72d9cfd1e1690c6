# A merge before `upgrade finalize` breaks intact backups

State: open

**Found by:** a model tester of the [log gaps](unfinalized-disks-record-no-gap.md). No release has it.

**How it showed:** At cluster version 5, a shard returned 12 s late from a power loss, and took over its right neighbor. `upgrade finalize` followed before the next change file.
The default restore was refused for 8 s with `a shard has lost writes`, and those 12 s could never be restored.

**Cause:** A merge limits only the logged gaps to their half. The target's unlogged gaps then apply to the source's keys, whose intact run ends inside them. The source's unlogged gaps are dropped.

**Failed attempt:** Limiting the target's unlogged gaps to its half made the test pass. But if both shards had returned to old disks, nothing then covered the source's keys, and a restore had a lost write
together with later ones. It was reverted.

The target cannot tell the two cases apart. A merge step of version 5 cannot carry the source's gaps, and a replica of the source that was moved for the merge does not have them.
The gaps' keys could not be logged at the finalization either, because that entry could outlive their erasure.

Left to try: let a merge wait until the change files have passed both shards' unlogged gaps, unless an erasure needs it.

**Tests:** `TestMergeBeforeTheFinalizationKeepsOneBackupPeriod` in `internal/simulation`, which is expected to fail. `TestShardsOnOldDisksThatMergeBeforeTheFinalizationMixNoRestore` fails with the attempt.

**Cost:** None.
