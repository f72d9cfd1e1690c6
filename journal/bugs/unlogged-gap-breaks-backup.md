# A merge before `upgrade finalize` breaks intact backups

State: open

**Found by:** a model tester of the [log gaps](unfinalized-disks-record-no-gap.md). No release has it.

**How it showed:** At cluster version 5, a shard returned 12 s late from a power loss, and took over its right neighbor. `upgrade finalize` followed before the next change file.
The default restore was refused for 8 s with `a shard has lost writes`, and those 12 s could never be restored.

**Cause:** A merge limits only the logged gaps to their half. The target's unlogged gaps then apply to the source's keys, whose intact run ends inside them. The source's unlogged gaps are dropped.

**Test:** `TestMergeBeforeTheFinalizationKeepsOneBackupPeriod` in `internal/simulation`, which is expected to fail.
