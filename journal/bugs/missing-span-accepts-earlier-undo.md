# With `--allow-missing`, `--undo` of an earlier purge succeeded and returned no row

State: fixed

**Found by:** a model tester of restores, before a release had the flag.

**How it showed:** A purge covered an available span and one whose base later expired. A restore of a time after the purge, with `--allow-missing --undo`, exited with 0
and marked the purge `undone`, but no row returned. An old undone purge in the missing span also refused the restore until it had `--apply-undone`.

**Cause:** A span without a base is a stale span with the timestamp zero, so every purge that overlapped it counted as later than the restored time.

**Fix:** The plan and the marks of a cluster's restore ignore those spans. Both start from the exact stale spans, because the last one of the record may stand for spans of both kinds.
The list of partial batches still counts missing spans, since their puts are lost.

**Test:** `TestMissingSpanMakesNoEarlierPurgeUndoable` in `internal/simulation`. No test covers the marks of a named policy's earlier purges.

**Cost:** None.
