# A live undo of several purges marked one whose rows were all sealed

State: fixed

**Found by:** a model tester of the fixes for the undo commands.

**How it showed:** `backup restore --live` with two `--undo` exited with code 9. The sealed offboarding was `undone` for good, although none of its rows was loaded.

**Cause:** The [dry run](refused-undo-marks-purge.md) ended at the first unsealed row of any named purge, and the first call marks them all.

**Fix:** If the span has a seal, the command also makes one dry run for each `--undo`. A gRPC caller of `RestoreSpan` must make those itself.

**Test:** `TestRefusedUndoChangesNothing` in `internal/cli`.

**Cost:** Each of those dry runs reads the span up to its purge's first unsealed row. Not measured.
