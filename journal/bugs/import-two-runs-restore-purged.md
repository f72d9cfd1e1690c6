# Two overlapping imports kept each other's purged rows

State: fixed

This entry describes the former import, which [loads](../import-as-a-load.md) have replaced. Its rollback was deleted with those tests.

- **Found by** a model tester of the [import's undo](import-undo-stops-at-seal.md).
- **Symptom.** Two imports with `--overwrite` wrote the same keys between a purge's cutoff and its commit. The undo of one restored the version of the
  other, so purged rows stayed, and the live rows below them were not restored. Both exited with 0. On real processes, 8,192 purged rows stayed and
  4,096 of 4,101 live rows were missing.
- **Cause.** Only an import's memory said which of its versions it had given up. If a later write had replaced one, it told nobody. If its version came
  back through the other's undo, it did not recognize it.
- **Fix.** The key's versions record it. A row of `--overwrite` is marked as undoable, an undo names the version that it undoes, and `Get` returns both
  as `source_timestamp`. An import that finds its version below an undoable one still writes an undo, with the key's present value. Each undo stores
  the last version that is not undone, under `if_timestamp`, so the order of the imports does not matter. The same case leaves 4,101 live rows and no other.
- **Why no live row is deleted.** A version is passed over only if its own import has undone it, or a purge covers it by the rule. A finished or killed
  import undoes nothing more, so nobody needs to know which imports run. An application's write is never copied to record an undo.
- **Failed attempt.** The shard stored each imported row's exported timestamp, and the undo passed over any version whose stored timestamp the purge
  covered. That does not say whether the other import still runs, so the undo [deleted the rows of a finished one](undo-deletes-finished-import.md).
  Reading it took [one version scan per row](undo-outlasts-history.md). Comparing values was rejected, because it would delete an application's
  identical row. [No shard can replace the undo](import-concurrent-purge.md#why-the-shard-cannot-decide).
- **Test.** `TestOverlappingImportsLeaveOnlyTheLiveRow`, `TestUndoKeepsTheRowsOfALaterImportThatHasFinished` and
  `TestImportReportsAnUndoThatItCannotRecord`. `TestRandomImportsAndPurgesMatchTheModel` interleaves up to three imports, killed ones too, with writes
  and purges, and compares every key after each step. Without the fix, 8 of its 40 seeds fail: 6 with a purged row, and 2 with one in place of a live
  row. With it, 1,000 seeds passed.
- **Cost.** 24 bytes for each row that `--overwrite` writes, and one more read for each undone row. A row of a later import gets a new timestamp when an
  undo is recorded below it, which [caused another bug](undo-renews-finished-rows.md). If a seal, a full disk, the history or a permission prevents that record, the import exits with 1.
