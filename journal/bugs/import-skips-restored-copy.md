# An import counts a restored copy as present, and another import then deletes it

State: fixed

Fixed by [loading rows on the servers](../import-as-a-load.md). No import undoes or restores a row any more, so a row that counts as superseded has a successor that only a deletion removes.
The test is `TestImportsBetweenACutoffAndItsCommit/import-skips-restored-copy`. The rest of this entry describes the former import.

- **Found by** a model tester of the import's fixes. `b80e273` has it too.
- **Symptom.** Import A, with `--overwrite`, replaces an application's rows during a purge, and its undo restores them as copies. A second purge commits, with a cutoff
  between the application's writes and the copies. Import B, of a file newer than both purges, counts 200 rows as present. A then deletes its copies. Both exit with 0,
  and none of the 200 keys exists (4 of 4 runs). Unlike in [the related bug](import-skips-undone-rows.md), both purges commit before B starts.
- **Cause.** `findExistingRows` replaces the put of an undo by the version that it has copied, and journals that only if it is undoable. But A also undoes the copy itself,
  for a cutoff at or above the copied version's timestamp and below the copy's. The model test has the same gap: `endImport` expects success if `version.writer` is nil.
- **Fix.** None was attempted.
- **Workaround.** Run B after A has ended: all 200 keys then exist.
- **Test.** `TestImportReportsARestoredCopyThatAnotherMayUndo`, an expected failure.

**Unfinished attempt:** The import checked at its end whether another import could still undo the rows that it had skipped, and a new precondition found an undo behind up to 16 later writes.
That passed the model test, and also narrowed [two](backup-overwrite-before-undo.md) [bugs](backup-restores-undone-rows.md) of backups. It changes apply, and is not in the product.
