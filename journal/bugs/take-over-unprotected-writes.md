# After a take-over, a restore returned the history that had been rolled back

State: fixed

**Found by:** a model tester of the backups, and one of the public promises.

**How it showed:** A cluster restored an earlier time with `--take-over`, served for 60 s, and was lost during its first base. The next restore exited with 0,
without its writes and with the write that it had rolled back. If some spans had their base, `--allow-stale` did the same to all of them.

**Cause:** The ledger did not record what a take-over had restored. Change files continued only a base of their own writer, and a plan fell back
to the previous writer's newest time.

**Fix:** The fencing segment records the restored times and the undone purges, and a second one the timestamp of the restored rows. That state counts as
the new writer's first base: a part reads the old base, the old changes through the restored time, the purges since, and the new changes. This nests for
further take-overs. Each timestamp belongs to one writer, and a default time must belong to the last that has served.

Making the command wait for the first bases was rejected: the cluster serves meanwhile. A successor of `recover` has [no single restored time](successor-unprotected-writes.md), so wherever
its change files continue none, the default is refused until its bases exist, and `--allow-stale` chooses the writer for each span. A take-over of 0.9.0 has no record, and needs `--at`.

**Test:** `TestChangeFilesContinueATakeOverThatHasNoBase`, `TestDefaultRestoreIsRefusedWhileASuccessorHasNoFile` and
`TestDefaultRestoreIsRefusedWhileASuccessorAtClusterVersion4HasNoBase` in `internal/simulation`, and
`TestDefaultRestoreNeverHasAbandonedHistory` in `internal/backup/repository`.

**Cost:** A field of the catalog, and a second copy of the catalog in a segment of each take-over; not measured.
