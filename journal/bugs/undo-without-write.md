# A user without `write` marked a purge undone

State: fixed

**Found by:** a model that reviewed the design.

**How it showed:** `purge undo` by a user with `read` and `range-delete` exited with 6, but the receipt was `undone`, and a later restore returned the row.

**Cause:** The mark checked only `range-delete`, and left the other permissions to the loads.

**Fix:** It needs all three on every span and key of the purge. The commands make a dry run of each mark before the first real one.

**Test:** `TestUndoNeedsAllPermissionsBeforeItsFirstMark` in `internal/cli`.

**Cost:** Not measured.
