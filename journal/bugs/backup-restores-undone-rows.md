# A backup brought back the rows that an import had undone

State: fixed

Fixed by [loading rows on the servers](../import-as-a-load.md). The purge itself hides the row. A later backup lacks it, and an earlier one has its origin, which the cutoff covers.
The test is `TestImportsBetweenACutoffAndItsCommit/backup-restores-undone-rows`. The rest of this entry describes the former import.

- **Found by** a model tester of the fix for [overlapping imports](import-two-runs-restore-purged.md). `b80e273` has it too.
- **Symptom.** An export ran after an import had written 500 rows above a purge's cutoff, and before it undid them. A plain import of that backup loaded all
  500 purged rows, and exited with 0 (3 of 3 runs).
- **Cause.** The backup has the first import's timestamps, which no receipt covers, and `includes_point_deletes` ignores the delete of an undo.
- **Fix.** With `includes_undos`, the shard refuses a row if the key's last write undoes exactly its exported version. An undo's delete also has a flag,
  unless it may have lost a live row. Such a delete refuses every row of an earlier export of this cluster, which covers keys that several imports wrote.
  The reproduction leaves no row, also with an export after the purge's commit.
- **Rejected.** Refusing every row whose timestamp is at or above the undone version drops the live rows of a newer file from another source.
  Counting every undo's delete keeps a backup from restoring a live row that a seal made the undo lose.
- **Remainder.** Only the key's last write within the history records the undo. `--overwrite` loads the row if the key has been written since. `--restore-deleted`, or a
  file that does not name this cluster, loads it if the last write is another undo or has left the history. The import exits with 0. It cannot tell such a row from
  one that [a finished import has rightly left](import-concurrent-purge.md). A fix needs a lasting record of each undone version, which was not built.
- **Test.** `TestBackupRestoresNoUndoneRow`, with the first remainder as an expected failure, and `TestPreconditionOnUndos`.
  `TestRandomImportsAndPurgesMatchTheModel` imports every earlier row of a key that has become absent.
- **Cost.** A new field of `if_not_purged`, 2 bytes per imported row in the log. Entries without it apply as before.
