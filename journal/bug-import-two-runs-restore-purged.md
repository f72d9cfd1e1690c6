# Two overlapping imports kept each other's purged rows

State: fixed

- **Found by** a model tester of the [import's undo](bug-import-undo-stops-at-seal.md).
- **Symptom.** Two imports with `--overwrite` wrote the same keys between a purge's cutoff and its commit. The undo of one restored the version of the
  other.
- **Cause.** An import knew only its own versions, and took any other above the cutoff for a live write.
- **Fix.** The shard stores each imported row's exported timestamp with its version, as its source timestamp. The undo passes over any version whose
  source the purge covers, and a restored row keeps its source. Comparing values was rejected, because it would delete an application's identical
  row. The source takes the place of a request ID without a client, so tables, ties and the rule are unchanged.
- **Test.** `TestImportLeavesNoRowOfAnOverlappingPurge`, `TestTwoImportsRestoreTheLiveRowInEitherOrder` and
  `TestRowThatAnotherImportRestoredKeepsItsSourceTimestamp`.
- **Cost.** 24 bytes per imported row before compression, two new API fields, and one version scan per restored row. The undo cannot tell whether the
  other import still runs. So if a retention purge covers the exported timestamps of both, it also removes the row of one that ended within the history.
