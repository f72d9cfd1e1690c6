# Undoing an import's write deleted a live row

State: fixed

This entry describes the former import, which [loads](../import-as-a-load.md) have replaced. The test is now `TestPurgeDuringAnImportRemovesItsEarlierAndLaterRows`.

- **Found by** a model tester of the fix for [purges during an import](import-concurrent-purge.md).
- **Symptom.** With `--overwrite`, the import replaced a row that an application had written after a purge's cutoff, and then deleted its own version.
  The key had no row.
- **Cause.** That fix undid a put with a point delete.
- **Fix.** The import reads the version below its own, and writes it again under `if_timestamp` and `if_not_purged`. It deletes only if there is none,
  or a purge covers it.
- **Test.** `TestImportRemovesRowsWrittenBetweenACutoffAndItsCommit`.
- **Cost.** A read and up to two writes for each such row. A restored row has a new timestamp.
