# An import kept the rows of a purge whose cutoff preceded the export

State: fixed

- **Found by** a model tester of the [import's undo](bug-import-undo-stops-at-seal.md).
- **Symptom.** A purge fixed its cutoff before the export, or before the import of a file without a header began, and committed during the import. The
  rows that were already imported stayed.
- **Cause.** The undo skipped such cutoffs, because a retention purge has one too. So one purge applied to the rows that the import had yet to
  write, and not to the others.
- **Fix.** The exception is gone. The journal has each row's exported timestamp, and the undo compares every purge's cutoff with it. The result is
  that of an import which began after the purge.
- **Test.** `TestImportLeavesNoRowOfAnOverlappingPurge`, `TestUndoKeepsRowsWhoseExportedTimestampIsAboveTheCutoff` and
  `TestUndatedImportStopsAtAPurgeWhoseCutoffPrecedesIt`.
- **Cost.** Retention counts from the end of the import, not from each write. If nothing orders a row against a retention purge, the import removes
  the rows that it has written in that span, and stops with exit code 2. The journal takes 8 more bytes per row.
