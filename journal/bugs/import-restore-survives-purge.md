# A row that an import restored survived a second purge

State: fixed

This entry describes the former import, which [loads](../import-as-a-load.md) have replaced. Its rollback was deleted with those tests.

- **Found by** a model tester of the [import's undo](import-overwrite-deletes-live.md).
- **Symptom.** Two purges overlapped an import with `--overwrite`. The undo for the first restored rows between the cutoff and the commit of the
  second, and the import exited with 0.
- **Cause.** The restoring put was not in the journal.
- **Fix.** It is journaled, and the last check repeats until it restores nothing.
- **Test.** `TestRowThatAnImportRestoredDoesNotSurviveASecondPurge`.
- **Cost.** The import keeps the keys of restored rows in memory.
