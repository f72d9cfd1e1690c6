# A merge after a power loss keeps a successor from continuing the backups

State: open

**Found by:** a model tester of the [log gaps](lost-purge-reported-erased.md). No release has it.

**How it showed:** After a power loss, one shard returned 12 s late, and later merged with its neighbor. `recover` ran more than `--history` afterwards, on current disks.
The successor's writes had no backup until a new base was complete, and the default restore was refused.

**Cause:** A plan's gaps have no keys. So the neighbor's intact run, which ended inside the late shard's gap, counted as lost, and lowered the common time below the history.

**Test:** `TestSuccessorContinuesTheChangeFilesOfAMergedShard` in `internal/simulation`, which is expected to fail.
