# The undo's own writes could time out unnoticed

State: fixed

This entry describes the former import, which [loads](../import-as-a-load.md) have replaced. Its rollback was deleted with those tests.

- **Found by** a model tester of the [import's undo](import-undo-stops-at-seal.md).
- **Symptom.** After an outage during the undo and a second purge, purged rows survived the suggested rerun.
- **Cause.** Only the import's puts were retried until their outcome was known.
- **Fix.** The undo's writes are too. An outcome that stays unknown is reported, without a count to skip.
- **Test.** `TestUndoOutlastsTheContextOfItsImport`.
- **Cost.** The undo can outlast `--timeout`.
