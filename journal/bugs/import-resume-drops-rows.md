# An import offered to skip rows that it had removed

State: fixed

This entry describes the former import, which [loads](../import-as-a-load.md) have replaced. Its rollback was deleted with those tests.

- **Found by** a model tester of the fix for [purges during an import](import-concurrent-purge.md).
- **Symptom.** A purge overlapped the import of a file without a header. The import removed its rows of that window and suggested `--skip-rows`, so
  the resumed import lacked 12,288 rows.
- **Cause.** That fix counted the removed rows as done.
- **Fix.** The error says that those rows are removed, and offers no count to skip.
- **Test.** `TestImportDoesNotOfferToSkipRowsThatItRemoved`.
- **Cost.** None.
