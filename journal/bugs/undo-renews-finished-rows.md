# An import's undo gave a finished import's rows new timestamps

State: fixed

Fixed by [loading rows on the servers](../import-as-a-load.md). No import writes another's row again, so every row keeps its timestamp.
The test is `TestImportsBetweenACutoffAndItsCommit/undo-renews-finished-rows`. The rest of this entry describes the former import.

- **Found by** a model tester of the fix for [overlapping imports](import-two-runs-restore-purged.md), which caused it.
- **Symptom.** Import A overlapped a purge, and import B overwrote its rows from a newer file and ended. A second purge fixed its cutoff, A ended, and the
  purge committed. All 500 of B's rows survived it, and every command exited with 0 (3 of 3 runs).
- **Cause.** A recorded its undo below every row of `--overwrite`, by writing that row again. The copy is above the second cutoff.
- **Fix.** An imported row stores the lowest cutoff for which its import undoes it: the export time, or else the start of the import. If that is at or
  above A's version, any purge that undoes the row also covers A's version by the rule, so A writes nothing. The reproduction leaves no row.
- **Remainder.** B's file is older than A's write. A still writes the copy. It then exits with 1, and names the keys and the copies' timestamp.
- **Why the copy stays.** If B is still running, it needs the record, or it restores A's purged row in place of the live one. That was the earlier bug, which
  is worse. A finished B and a waiting B have sent the same writes, so A cannot tell them apart.
- **Not built.** A lease per import would tell them apart, but a hold delays erasure, and there is no other lease. A record in another key would appear
  in that key's history. A record at the row's own timestamp needs a [write into the past](undo-renews-restored-rows.md).
- **Test.** `TestPurgeAfterAnUndoRemovesEarlierRows` has the fixed case, and the remainder as an expected failure.
  `TestRandomImportsAndPurgesMatchTheModel` refuses a needless copy.
- **Cost.** A exits with 1 in the remaining case, also if no second purge exists.

**Failed attempt:** Omitting the copy left an undone row visible in 38 of 160 seeds of the model test.
