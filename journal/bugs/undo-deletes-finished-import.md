# An import's undo deleted the rows of a finished import

State: fixed

This entry describes the former import, which [loads](../import-as-a-load.md) have replaced. Its rollback was deleted with those tests.

- **Found by** a model tester of the operator's tools.
- **Symptom.** A retention purge committed during `import --overwrite`. 4,096 of 5,000 rows that an earlier import had loaded were deleted, with exit
  code 0.
- **Cause.** The fix for [two overlapping imports](import-two-runs-restore-purged.md) took any version whose exported timestamp the purge covered for
  a purged one. The fix for [early cutoffs](import-early-cutoff-survives.md) let retention reach that code.
- **Fix.** Both are reverted. The undo passes over only the import's own versions, and a purge with a cutoff before the export starts none. The
  reproduction keeps all 5,000 rows.
- **Test.** `TestUndoKeepsTheKeyOfAFinishedImport` and `TestRetentionKeepsTheRowsThatAnImportHasWritten`.
- **Cost.** Those two bugs were open again.
