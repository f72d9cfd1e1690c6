# An import keeps the rows of a purge whose cutoff precedes the export

State: open

- **Found by** a model tester of the [import's undo](bug-import-undo-stops-at-seal.md).
- **Symptom.** A purge fixed its cutoff before the export, or before the import of a file without a header began, and committed during the import. The
  rows that were already imported stayed.
- **Cause.** The undo skips such cutoffs, because a retention purge has one too, and retention counts from the import.
- **Fix.** None attempted, for lack of time. A receipt does not say whether its cutoff was a default one, and the journal lacks each row's exported
  timestamp.
- **Test.** `TestImportLeavesNoRowOfAnOverlappingPurge`, an expected failure.
- **Cost.** None.
