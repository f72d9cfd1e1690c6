# With `--allow-missing`, the undo of a later purge in the missing span succeeded without a row

State: fixed

**Found by:** a model tester of the fixes for undos. It came with `--allow-missing`, which stays: without it, [no span could be restored](dead-shard-blocks-cluster-restore.md).

**How it showed:** A restore with `--at`, `--allow-missing` and `--undo` named a later purge of the span without a base. It printed `No base` and `Undone`, exited with 0,
and returned none of that purge's rows, in two of two runs.

**Cause:** `isLaterPurge` tested the whole restored span. [The fix for earlier purges](missing-span-accepts-earlier-undo.md) omitted the missing parts only from the stale spans.

**Fix:** `omitMissingSpans` describes the restore by the keys that have a base, for the plan and for the marks. A reference without a later purge of those keys is refused, a policy's
purges in a missing span stay unmarked, and an `undone` one there needs no `--apply-undone`. A purge that also covers a span with a base can be undone.
The workers get those keys as stale spans, which nodes of earlier releases evaluate in the same way.

**Test:** `TestMissingSpanMakesNoLaterPurgeUndoable` and `TestUndoOfAPolicyMarksNoPurgeOfAMissingSpan` in `internal/simulation`. On real processes the restore is refused, and
those of the other spans succeed.

**Cost:** None. The workers' list is limited, so if missing spans divide the keys into over 20 parts, a named policy's later purges between the last parts may still be marked.
