# Timed-out writes of an import escaped its undo

State: fixed

This entry describes the former import, which [loads](../import-as-a-load.md) have replaced. Its rollback was deleted with those tests.

- **Found by** a model tester of the [import's undo](import-overwrite-deletes-live.md).
- **Symptom.** A chunk timed out in an outage and was applied. About 3,500 purged rows remained after the suggested `--skip-rows` run.
- **Cause.** Only acknowledged writes are in the journal.
- **Fix.** Those writes are retried for up to nine minutes, also after an interrupt. If an outcome stays unknown, the error says that rows may have
  survived, and offers no count to skip. Matching unknown writes by their values was rejected, because it could delete an application's identical row.
- **Test.** `TestInterruptedImportJournalsItsWritesInFlight`.
- **Cost.** A write of `import` can outlast `--timeout`, and the first interrupt waits for it.
