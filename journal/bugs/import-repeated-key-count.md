# An import counted undone rows of a repeated key as imported

State: fixed

This entry describes the former import, which [loads](../import-as-a-load.md) have replaced. Its rollback was deleted with those tests.

- **Found by** a model tester, by reading.
- **Symptom.** With `--overwrite`, five rows of two keys were all undone for a purge, and `imported_count` was 3.
- **Cause.** The undo counted only each key's last version, although it also passes over the import's earlier ones.
- **Fix.** Those count as purged too, once. Without a purge, each line that `--overwrite` writes still counts, because `--skip-rows` counts lines.
- **Test.** `TestUndoCountsEachRowOfARepeatedKeyOnce`.
- **Cost.** None.
