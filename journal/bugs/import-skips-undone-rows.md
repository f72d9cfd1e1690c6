# An import counted rows as present that another import then undid

State: fixed

Fixed by [loading rows on the servers](../import-as-a-load.md). The higher origin replaces the lower one, so the newer file's row is stored, and the purge removes only the older.
The test is `TestImportsBetweenACutoffAndItsCommit/import-skips-undone-rows`. The rest of this entry describes the former import.

- **Found by** a model tester of the fix for [overlapping imports](import-two-runs-restore-purged.md). `b80e273` has it too.
- **Symptom.** Import A wrote 500 rows between a purge's cutoff and its commit. Import B, with a newer file and without `--overwrite`, counted them as
  already present. A then deleted them. Both exited with 0, and the keys were absent (3 of 3 runs).
- **Cause.** B took any existing version as final, and nothing marked a row without `--overwrite` as undoable.
- **Fix.** Every imported row stores the lowest cutoff for which its import undoes it. B reads each existing row, writes it again if it has vanished, and
  journals those with that mark. At its end it lists the purges. If one of them makes A undo such a row, B exits with 1, names the keys, and asks for another run.
- **Why B does not replace the rows.** If A has finished, they are live, and B cannot tell whether it has.
- **Remainder.** The purge commits after B has ended. B's run then equals one without a purge, in which it must leave the rows and succeed. B also checks nothing
  with `--restore-purged`, which lists no purges, or without the `read` permission.
- **Test.** `TestImportReportsExistingRowsThatAnotherMayUndo`, with the remainder as an expected failure. `TestRandomImportsAndPurgesMatchTheModel`
  requires the error exactly in the cases above.
- **Cost.** The mark's 24 bytes now apply to every row that is imported without `--restore-purged`. An existing row takes one read, and the import lists the receipts once more.
  B also exits with 1 if A had finished, and a purge with a cutoff between A's export and its write has kept the rows. Retention can be such a purge.
