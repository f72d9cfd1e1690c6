# A full temporary disk left a chunk out of the undo

State: fixed

This entry describes the former import, which [loads](../import-as-a-load.md) have replaced. Its rollback was deleted with those tests.

- **Found by** a model tester of the [import's undo](import-undo-stops-at-seal.md).
- **Symptom.** The journal's write failed, and 4,096 purged rows of that chunk stayed.
- **Cause.** The chunk was dropped with the error.
- **Fix.** Its records stay in memory. The import ends after that chunk, as before.
- **Test.** `TestImportUndoesRowsThatItsJournalCouldNotStore`.
- **Cost.** None.
