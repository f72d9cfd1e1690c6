# A merge after a power loss keeps a successor from continuing the backups

State: fixed

**Found by:** a model tester of the [log gaps](lost-purge-reported-erased.md). No release has it.

**How it showed:** After a power loss, one shard returned 12 s late, and later merged with its neighbor. `recover` ran more than `--history` afterwards, on current disks.
The successor's writes had no backup until a new base was complete, and the default restore was refused.

**Cause:** A plan's gaps have no keys. So the neighbor's intact run, which ended inside the late shard's gap, counted as lost, and lowered the common time below the history.

**Fix:** The repository shows which keys had the gap. A run is intact if the same writer's later runs continue all its keys to the gap's end, and name no gap at its end.
That counts only if another run names the gap, because a shard [below its gate](unfinalized-disks-record-no-gap.md) names none.

A merge that gives the gap to both halves before their next change file has [already broken the backups](merge-breaks-backup.md), and the successor then still needs a new base.

**Tests:** `TestSuccessorContinuesTheChangeFilesOfAMergedShard` and `TestSuccessorContinuesNoLostWritesOfAMergedShard` in `internal/simulation`, and
`TestRunInALogGapIsLostUnlessAllItsKeysContinueWithoutIt` in `internal/backup/repository`. On four processes, the default restore had the successor's first write.

**Cost:** At a take-over, each run that ends inside a gap is compared with the shard's runs that reach that gap. No format changes.
