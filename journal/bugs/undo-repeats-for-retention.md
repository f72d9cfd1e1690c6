# An import repeated its undo for every retention purge

State: fixed

This entry describes the former import, which [loads](../import-as-a-load.md) have replaced. Its rollback was deleted with those tests.

- **Found by** a model tester of the operator's tools.
- **Symptom.** With a retention purge every 3 s, `import --overwrite` had done about 20,000 of 104,096 rows after 75 s.
- **Cause.** The fix for [early cutoffs](import-early-cutoff-survives.md) let retention start an undo. Undone rows stayed in the import's journal, so
  each later purge selected them again.
- **Fix.** That fix is reverted. The journal also marks undone rows, because purges with later cutoffs repeated the undo too. The reproduction finishes
  in 2.1 s.
- **Test.** `TestLaterPurgeDoesNotRepeatAnUndo` and `TestRetentionKeepsTheRowsThatAnImportHasWritten`.
- **Cost.** That bug was open again. One byte of memory per row of a chunk that has an undone row.
