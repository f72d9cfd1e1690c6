# A policy's undo was refused for the history, although a purge since its prompt was readable

State: fixed

**Found by:** a model tester of the fixes for an undo's holds. Release 0.12.0 has it too.

**How it showed:** All planned purges of a policy left the history at the prompt of `purge undo`, while the policy purged 100 more rows. The undo exited with 2 and changed nothing, in three of three runs.
An immediate rerun could return those rows, and one 20 s later could not.

**Cause:** The loss of the last planned purge ends the undo before it stops the policy and lists its later purges.

**Fix:** When the last planned purge is lost, the undo lists the policy's purges again, and continues with the new ones. It names the lost ones.

**Test:** `TestUndoOfAPolicyWhosePlannedPurgesLeaveTheHistoryLoadsItsLaterPurge` in `internal/cli`.

**Cost:** None.
