# Two overlapping imports keep each other's purged rows

State: open

- **Found by** a model tester of the [import's undo](bug-import-undo-stops-at-seal.md).
- **Symptom.** Two imports with `--overwrite` wrote the same keys between a purge's cutoff and its commit. The undo of one restored the version of the
  other.
- **Cause.** An import knows only its own versions, and takes any other above the cutoff for a live write.
- **Fix.** None attempted, for lack of time.
- **Test.** `TestImportLeavesNoRowOfAnOverlappingPurge`, an expected failure.
- **Cost.** None.
