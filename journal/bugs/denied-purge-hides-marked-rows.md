# A tenant's undo marked a purge whose rows a denied, newer purge kept out

State: fixed

**Found by:** a model tester of the fixes for undos. It came with the [temporary copy of a tenant's rows](tenant-undo-releases-marked-rows.md), and was in no release.

**How it showed:** A user without `read-held` copied the 10 rows of a policy's older purge, and was denied those of the newer one. The undo marked the older purge, loaded none of its rows,
and reported them as done, in two of two runs.

**Cause:** The undo omitted only the denied purge. That stayed unmarked, and its span and cutoff covered the older purge's rows.

**Fix:** The copy is removed, with the omission of denied purges. The undo marks both purges, and fails at the denied read.

**Test:** `TestSlowUndoOfATenantLoadsAPurgeThatLeavesTheHistory` in `internal/cli`.

**Cost:** The bug that the copy had reduced is back.
