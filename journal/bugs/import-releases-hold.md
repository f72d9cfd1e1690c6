# `import --undo` released its hold if it stopped between two marks

State: fixed

**Found by:** a model tester of the undo commands. Release 0.11.0 has it too.

**How it showed:** `import --undo POLICY_ID` was interrupted, or lost `write`, between the marks of 16 purges. It left some of them `undone`, loaded no row, named no mark and released its hold.
Beyond `--history`, the rerun needed `--allow-lost-deletes`, which also returned a row that had been deleted by key.

**Cause:** The import counted a target as marked only after all its marks had succeeded. Each command had its own rule for its holds and its exit code, and
[`purge undo`](tenant-undo-releases-marked-rows.md) and [the live restore](live-undo-exits-invalid.md) had made similar mistakes.

**Fix:** `importer.UndoChanges` replaces those rules. It records each mark before its request is sent, and each stop of a policy that may have applied. After either, any failure
leaves the holds, exits with 4, and names the purges that are or may be marked. A denied mark counts too, because an earlier attempt of the call may have stored it.

**Test:** `TestFailedUndoKeepsItsHoldsAndNamesItsMarks` in `internal/cli` has the five commands and six points of failure. On real processes, the rerun loads 319 rows without the deleted one,
after an interrupt and after a revocation.

**Cost:** After such a failure, the holds delay erasure in their spans for up to an hour. A malformed line or a denial after the first mark exits with 4, no longer with 2 or 6.
