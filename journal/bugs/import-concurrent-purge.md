# Rows survived a purge during their import

State: fixed

Fixed by [loading rows on the servers](../import-as-a-load.md). A loaded row keeps its origin, so the cutoff covers it whenever the purge commits. The argument below assumed that an imported row is an ordinary write.
The test is `TestImportsBetweenACutoffAndItsCommit/import-concurrent-purge`. The rest of this entry describes the former import.

- **Found by** a model tester of the operator's tools.
- **Symptom.** A purge ran during an import of its span. Both succeeded, and up to 4,096 rows of the file remained.
- **Cause.** The shard's `if_not_purged` sees only committed tombstones. A row written between a purge's cutoff and its commit passes, and its new
  timestamp is above the cutoff.
- **Fix.** The import records each key and commit timestamp in a temporary file. After each listing of receipts, and at its end or interruption, it
  deletes the rows that it wrote in such a window, with `if_timestamp`. The reproduction leaves no row in 10 trials.
- **Remainder.** The import is killed, or the purge commits after the import has ended. A seal excludes both. Only this part is unfixable.
- **Test.** `TestImportRemovesRowsWrittenBetweenACutoffAndItsCommit`. `TestImportRestoresNoDeletedRow` has the remainder as an expected failure.
  `TestRandomImportsAndPurgesMatchTheModel` checks that a killed or finished import leaves exactly the rows that are described below.
- **Cost.** The import needs `TMPDIR` space for its keys, and lists the receipts once more. Its speed was not measured.

## The remainder is a serial order

Let an imported row have the timestamp `T`, and the purge `cutoff < T < commit`. In the order of commit timestamps, the write comes first. No purge has
committed, so it succeeds, and the purge then keeps it by the rule. A row with `T <= cutoff` is removed, and one with `T > commit` is
[refused by its shard](import-late-purge.md), also if the import has been killed.

If the purge was sent after the import ended, that is the only legal order, and the rows are acknowledged writes above the cutoff, which must survive.
Until the purge commits, a killed import and a finished one of the same rows leave the same state: the last check only reads. The undo of a running import merely
chooses the other legal order, with the purge first.

It remains a known issue, because an operator may expect a default cutoff to act at the commit, and because a kill changes which order results.

## Why the shard cannot decide

To remove the row, the cluster must move `T`, refuse the write, remove the row with the purge, or refuse the purge.

| Option | Why not |
|---|---|
| Store the row at its exported timestamp | Reads that were already served would change. |
| Do not rewrite a row whose value is unchanged | Retention would remove rows that `--overwrite` has just confirmed. Changed rows would survive as before. |
| Refuse the write | At `T`, the run equals one without a purge. An explicit cutoff has not been sent yet, and a default one may belong to a dry run or a dead caller. An import cannot wait for those forever, and a preview may wait for any time. |
| Compare the cutoff with the row's exported timestamp as the purge applies | That changes the rule: a write above the cutoff would not survive. |
| Refuse a purge with an explicit cutoff | Its request equals that of a retention purge after the import, which must succeed and keep the row. |
| Refuse a purge that is marked as having a default cutoff | The rerun of an interrupted named purge must complete with its first cutoff, so it could never succeed. Any other would be rerun with a later cutoff, which removes the application's messages since the first call. The final state is that of purging twice, which is possible today, and meanwhile all of the rows stay. A running import would fail every such purge, unless each dry run paused it. |
| Let a rerun of the import remove the leftovers | They equal the rows that a retention purge has kept after a finished import. |

None of these was built. Since explicit cutoffs cannot be refused, each of them would also keep the import's undo.
