# A live row that an import's undo restores survives a purge with an earlier cutoff

State: fixed

Fixed by [loading rows on the servers](../import-as-a-load.md). A load never replaces a newer live row, so nothing has to restore it.
The test is `TestImportsBetweenACutoffAndItsCommit/undo-renews-restored-rows`. The rest of this entry describes the former import.

- **Found by** a model tester of the fix for [overlapping imports](import-two-runs-restore-purged.md). `b80e273` has it too.
- **Symptom.** `import --overwrite` replaced an application's rows during a purge. A second purge fixed its cutoff, the import restored the rows and ended,
  and that purge committed. All 500 rows survived it, and every command exited with 0 (2 of 2 runs).
- **Cause.** The undo restores a row with a put, whose timestamp is above the second cutoff. The import undoes such puts only while it runs.
- **Mitigation.** An import whose put is still the key's row at its end exits with 1. It names the keys and the timestamp that a cutoff must reach.
  The rows still survive.
- **Why the import cannot fix it.** Until the second purge commits, the run equals one without that purge: an explicit cutoff has not been sent, and a
  default one is only a timestamp. In that run the live row must be visible when the import ends. Only a write makes it so, every write is above each
  cutoff that is already fixed, and the rule keeps it. So a fix must change the rule or the storage engine.

  | Option | Why not |
  |---|---|
  | Delete the key instead | It loses a live row. |
  | Write the copy at the original timestamp, or remove the imported version | Reads that were already served would change. |
  | Compare a cutoff with the copy's original timestamp | It changes the rule in reads, compaction, counts and erasure, which all compare a version's own timestamp. It is possible, and was not built. |

- **Test.** `TestPurgeAfterAnUndoRemovesEarlierRows` requires the error, and has the surviving row as an expected failure.
  `TestRandomImportsAndPurgesMatchTheModel` allows no such row after an import that has succeeded.
- **Cost.** Every import that restores a live row exits with 1, also if no second purge exists. It reads each restored row once more.

**Failed attempt:** Deleting the row instead lost a live row in 57 of 160 seeds of the model test.
