# A live undo exited with "not applied" if a later page found no repository

State: fixed

**Found by:** a model tester of the fixes for undos. Release 0.11.0 has it too.

**How it showed:** A `file://` repository was unmounted between two pages of `backup restore --live --undo`. The command exited with 2, although the purge was `undone` and 1 of 30 rows
had returned, in four of four runs.

**Cause:** Once an undo had begun, only the codes 1, 3 and [5](live-undo-exits-unchanged.md) became 4. A damaged file of a later page, or a revocation, ended in the same way.

**Fix:** The live undo uses the [record of changes](import-releases-hold.md) that all undos share, which replaces the list of codes. From its first page on, any failure exits with 4 and
names the purges. It also keeps its hold if the stop of a policy has an unknown outcome. A restore of a cluster with `--undo` exits likewise once it may have started.

**Test:** `TestLiveUndoWhoseLaterPageFindsNoRepositoryHasAnUnknownOutcome` and `TestFailedUndoKeepsItsHoldsAndNamesItsMarks` in `internal/cli`. `TestLiveUndoOutlastsTheHistory` had
required the wrong code. On real processes, two of three runs exited with 4. The third was stopped after 200 s: a node that has already loaded the ledger reports an outage,
and the command repeats such a page for 10 minutes.

**Cost:** A refusal that begins between the dry run and the first page also gives 4, although no purge is marked.
