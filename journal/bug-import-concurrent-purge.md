# Rows survived a purge during their import

State: partly fixed

- **Found by** a model tester of the operator's tools.
- **Symptom.** A purge ran during an import of its span. Both succeeded, and up to 4,096 rows of the file remained.
- **Cause.** The shard's `if_not_purged` sees only committed tombstones. A row written between a purge's cutoff and its commit passes, and its new
  timestamp is above the cutoff.
- **Fix.** The import records each key and commit timestamp in a temporary file. After each listing of receipts, and at its end or interruption, it
  deletes the rows that it wrote in such a window, with `if_timestamp`. The reproduction leaves no row in 10 trials.
- **Remainder.** The import is killed, or the purge commits after the import has ended. A seal excludes both. Let the import's write have timestamp
  `T`, and the purge `cutoff < T < commit`. Once both are applied, the rule keeps the row, so the server must move `T`, refuse the write or refuse the purge:

  | Option | Why not |
  |---|---|
  | Store the row at its exported timestamp | Reads that were already served would change. |
  | Compare the cutoff with the row's source timestamp, or delete such rows as the purge applies | That changes the rule: a write above the cutoff would not survive. |
  | Refuse the write | A caller may choose a cutoff without contacting the cluster, and may send one from `GetTimestamp` at any later time. No node knows at `T` that the purge will come. |
  | Refuse the purge | Its request equals that of a retention purge after the import, which must succeed and keep the row. |
  | Let a rerun remove the leftovers | They equal the rows that such a retention purge has kept. |

  So no fix exists for the present requests. One is left to try, and was not built: every client marks a default cutoff as such, and a shard refuses
  that purge if its span has an imported version above the cutoff. A running import would then fail every purge of its span, unless the poll for a
  cutoff also paused its writes. The rerun of an interrupted named purge would fail until it took a later cutoff. Callers without the mark would still
  need the import's undo.
- **Test.** `TestImportRemovesRowsWrittenBetweenACutoffAndItsCommit`. `TestImportRestoresNoDeletedRow` has the remainder as an expected failure.
- **Cost.** The import needs `TMPDIR` space for its keys, and lists the receipts once more. Its speed was not measured.
