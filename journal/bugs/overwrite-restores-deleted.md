# `import --overwrite` restores a point-deleted row if its key was written again

State: fixed

Fixed by [loading rows on the servers](../import-as-a-load.md). The leader reads every version above the as-of time before it logs a chunk, and a lower origin replaces no row. `--overwrite` is refused.
The test is `TestImportsBetweenACutoffAndItsCommit/overwrite-restores-deleted`. The rest of this entry describes the former import.

**Found by:** a model tester of the operator's tools.

**How it showed:** A row was exported and deleted, and its key was written again. `import --overwrite` replaced the new row with the deleted one, and exited with 0.
Without the second put the row stays deleted, as the manual promises. With a purge in place of the delete, the new row stays.

**Cause:** `evaluatePrecondition` looks for a point delete only if the key has no row, so it treats this key like one that was only overwritten.

**Fix:** None attempted. The shard would have to read every version of the key above the export's timestamp during apply, which needs a bound on that work
and a new field, so that logged entries replay unchanged. The import could instead scan those versions first, and write on condition that the row is unchanged.

**Test:** `TestImportWithOverwriteOmitsADeletedRowWhoseKeyWasWrittenAgain` in `internal/cli`, an expected failure.
