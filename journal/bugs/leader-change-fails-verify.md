# After a change of the directory's leader, `verify` fails for files that have expired

State: fixed

**Found by:** a model tester of the fixes for the backup repository and take-overs.

**How it showed:** Under load and restarts, `backup verify` reported missing files of a healthy repository for about 8 s. It repeated when the previous
leader's segment landed just before the new leader's first.

**Cause:** A writer whose first append fails takes the repository to be full, and removes the expired files without a segment. The catalog keeps them until
later passes. A conflict counted as such a failure.

**Fix:** A conflict starts no such pass. A repository that really refuses segments still has files in its catalog that have expired, until those passes.

**Test:** `TestConflictingAppendRemovesNoFileOfTheCatalog` in `internal/simulation`.

**Cost:** None.
