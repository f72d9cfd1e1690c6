# An import's undo outlasted the history

State: fixed

This entry describes the former import, which [loads](../import-as-a-load.md) have replaced. Its rollback was deleted with those tests.

- **Found by** a model tester of the operator's tools.
- **Symptom.** With `--history 20s`, the undo of `import --overwrite` restored 330 to 600 rows per second, and lost 8,192 to 12,288 of 20,490 live rows
  as their versions left the history.
- **Cause.** The fix for [two overlapping imports](import-two-runs-restore-purged.md) sent one version scan per row, one at a time.
- **Fix.** That fix is reverted, so all rows of a chunk are restored concurrently. The reproduction keeps every row, and its undo takes 0.8 s.
- **Test.** `TestUndoRestoresALiveRowWithoutAVersionScan`.
- **Cost.** That bug was open again. As before, an overwritten version that has left the history [is not restored](import-undo-stops-at-seal.md).
