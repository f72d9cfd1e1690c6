# A policy's undo is refused for the history, although a purge since its prompt is readable

State: open

- Group: Lost data and wrong answers
- Trigger: All planned purges of a policy leave the history at the prompt of `purge undo`
- Effect: It exits with 2, although a later purge of that policy can still be undone
- Workaround: Repeat it at once, with `--yes`

**Found by:** a model tester of the fixes for an undo's holds. Release 0.12.0 has it too.

**How it showed:** All planned purges of a policy left the history at the prompt of `purge undo`, while the policy purged 100 more rows. The undo exited with 2 and changed nothing, in three of three runs.
An immediate rerun could return those rows, and one 20 s later could not.

**Cause:** The loss of the last planned purge ends the undo before it stops the policy and lists its later purges.

**Fix:** None was tried. The undo could list the policy's purges again before it gives up.

**Test:** The expected failure `TestUndoOfAPolicyWhosePlannedPurgesLeaveTheHistoryLoadsItsLaterPurge` in `internal/cli`.

**Cost:** None.
