# Two overlapping imports keep each other's purged rows

State: open

- **Found by** a model tester of the [import's undo](bug-import-undo-stops-at-seal.md).
- **Symptom.** Two imports with `--overwrite` wrote the same keys between a purge's cutoff and its commit. The undo of one restored the version of the
  other.
- **Cause.** An import knows only its own versions, and takes any other above the cutoff for a live write.
- **Fix.** None. Comparing values was rejected, because it would delete an application's identical row.
- **Failed attempt.** The shard stored each imported row's exported timestamp, and the undo passed over any version whose stored timestamp the purge
  covered. That does not say whether the other import still runs, so the undo [deleted the rows of a finished one](bug-undo-deletes-finished-import.md).
  Reading it took [one version scan per row](bug-undo-outlasts-history.md). Both were worse than this bug, and it is reverted. A fix needs a record in the
  cluster of which imports are running.
- **Test.** `TestImportLeavesNoRowOfAnOverlappingPurge`, an expected failure.
- **Cost.** None.
