# A seal or a short history stopped an import's undo

State: fixed

This entry describes the former import, which [loads](../import-as-a-load.md) have replaced. Its rollback was deleted with those tests.

- **Found by** a model tester of the [import's undo](import-overwrite-deletes-live.md).
- **Symptom.** With `--overwrite`, thousands of purged rows stayed if the span was sealed after the purge, or if the import outlasted `--history`.
- **Cause.** The undo first read and wrote the overwritten version, and gave up when that failed.
- **Fix.** It writes only a version that no receipt covers. If a seal, the GC threshold or a permission prevents the restore, it still deletes the
  purged row, and the import fails and names the key.
- **Test.** `TestImportUndoesItsWritesInASealedSpan` and `TestImportUndoesAWriteThatHasLeftTheHistory`.
- **Cost.** In those cases a live value that `--overwrite` replaced is not restored.
