# A tenant's undo released its hold if its copy was interrupted or failed

State: fixed

**Found by:** a model tester of the fixes for undos. It came with the [temporary copy of a tenant's rows](tenant-undo-releases-marked-rows.md), and was in no release.

**How it showed:** A purge left the history during the copy, under the undo's hold. After an interrupt, a full temporary directory or a denied read, the command released that hold.
Every rerun exited with 2, and 0 of 2,000 rows returned, in two of two runs each.

**Cause:** The holds stayed only after a mark or a policy's stop, and the copy preceded both. Any slow failure between the first hold and the first change could do the same.

**Fix:** The copy is removed. `purge undo` keeps its holds after every failure, because they may be all that keeps the rows. An import and a live restore have their rows elsewhere,
and still release theirs if they have changed nothing.

**Test:** `TestSlowUndoOfATenantKeepsItsHoldIfItIsInterrupted`, `TestUndoKeepsItsHoldIfItFailsBeforeItsFirstChange` and `TestUndoOfATenantKeepsTheRowsOfThePurgesThatItMarks` in `internal/cli`.

**Cost:** An undo that fails before its first change, for example because its user may not stop the policy, delays erasure in its spans for up to an hour.
