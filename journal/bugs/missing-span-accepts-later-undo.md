# With `--allow-missing`, the undo of a later purge in the missing span succeeds without a row

State: open

**Found by:** a model tester of the fixes for undos. It came with `--allow-missing`, which stays: without it, [no span could be restored](dead-shard-blocks-cluster-restore.md).

**How it showed:** A restore with `--at`, `--allow-missing` and `--undo` named a later purge of the span without a base. It printed `No base` and `Undone`, exited with 0,
and returned none of that purge's rows, in two of two runs.

**Cause:** `isLaterPurge` tests the whole restored span. [The fix for earlier purges](missing-span-accepts-earlier-undo.md) omits the missing parts only from the stale spans.

**Fix:** None was tried. The test could subtract the missing spans.

**Test:** The expected failure `TestMissingSpanMakesNoLaterPurgeUndoable` in `internal/simulation`.

**Cost:** None.
