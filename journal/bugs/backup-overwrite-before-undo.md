# A backup loaded with `--overwrite` before an import's undo keeps purged rows

State: fixed

Fixed by [loading rows on the servers](../import-as-a-load.md). The backup has the row's origin, which the purge's cutoff covers.
The test is `TestImportsBetweenACutoffAndItsCommit/backup-overwrite-before-undo`. The rest of this entry describes the former import.

- **Found by** a model tester of the import's fixes. `b80e273` has it too.
- **Symptom.** An import writes 200 rows after a purge's cutoff, an export runs, and the purge commits. `import --overwrite` loads that backup before the first import ends.
  All 200 purged rows stay, and every command exits with 0 (2 of 2 runs). Unlike in [the related bug](backup-restores-undone-rows.md), the keys were not written again,
  the history has not passed, and the backup has its header.
- **Cause.** `includes_undos` finds no undo yet, and `--overwrite` skips `findExistingRows`, although it replaces exactly the exported, undoable version. The first import then
  finds a row whose `minCutoff` is at or above its own version, so `recordUndo` neither records nor reports anything.
- **Fix.** None was attempted.
- **Workaround.** Load the backup after the first import has ended: no purged row then exists.
- **Test.** `TestBackupLoadedBeforeAnUndoLeavesNoPurgedRow`, an expected failure.
