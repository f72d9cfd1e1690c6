# A running policy removed the rows of its undone purge again

State: fixed

**Found by:** a model tester of the backups.

**How it showed:** `backup restore --undo` with the ID of a policy's purge restored 100 rows and exited with 0. The policy was still current, and removed them within seconds.

**Cause:** Only the policy's own ID stopped it. `purge undo`, `import --undo` and `--live` had the same gap.

**Fix:** All of them refuse a purge of a current policy unless that policy is named too, and the error gives its ID. Stopping it implicitly was rejected: the retention of a span would end
through a command that does not mention it.

**Test:** `TestRefusedUndoChangesNothing` and `TestRestoreReturnsOnlyTheRowsOfThePurgesThatItNames` in `internal/cli`.

**Cost:** A new refusal, and one listing of policies; not measured.
