# An import keeps the rows of a purge whose cutoff precedes the export

State: open

- **Found by** a model tester of the [import's undo](bug-import-undo-stops-at-seal.md).
- **Symptom.** A purge fixed its cutoff before the export, or before the import of a file without a header began, and committed during the import. The
  rows that were already imported stayed.
- **Cause.** The undo skips such cutoffs, because a retention purge has one too, and retention counts from the import.
- **Fix.** None. The import says on standard error that such a purge committed. It cannot fail for that, because every import beside a retention job
  would.
- **Failed attempt.** The undo compared every purge's cutoff with each row's exported timestamp. Every retention purge then started an undo, which
  [deleted live rows](bug-undo-deletes-finished-import.md) and [stalled the import](bug-undo-repeats-for-retention.md). It also deleted all written rows
  of a file without timestamps, and any overwritten row whose previous version had left the history. That was worse than this bug, and is reverted.
  Left to try: a receipt that says whether its cutoff was a default one, as in [the related bug](bug-import-concurrent-purge.md).
- **Test.** `TestImportLeavesNoRowOfAnOverlappingPurge`, an expected failure. `TestRetentionKeepsTheRowsThatAnImportHasWritten` has the message.
- **Cost.** None.
