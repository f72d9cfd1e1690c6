# A policy kept purging during a tenant's undo, which lost those rows

State: fixed

**Found by:** a model tester of the fixes for undos. It came with the [temporary copy of a tenant's rows](tenant-undo-releases-marked-rows.md), and was in no release.

**How it showed:** The copy of a policy's rows outlasted the history. Meanwhile the policy removed 100 rows of another shard, and that purge left the history.
The command exited with 0, and nobody could return those rows, in two of two runs.

**Cause:** The copy preceded the stop of the policy, and the holds covered only the earlier purges.

**Fix:** The copy is removed, so the stop follows the holds at once.

**Test:** `TestSlowUndoOfATenantLosesNoRowThatBecomesDue` in `internal/cli`.

**Cost:** The bug that the copy had reduced is back.
