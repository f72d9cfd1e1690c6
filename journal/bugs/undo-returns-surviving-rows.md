# The undo of one purge returned rows that only another had removed

State: fixed

**Found by:** a model tester of the fixes for the undo commands.

**How it showed:** An expiry with an old cutoff kept a tenant's newer rows. An offboarding of two tenants then removed them, and was undone for the other tenant.
`purge undo` of the expiry returned the newer rows too.

**Cause:** The undo offered every row that was visible before its purge, and it exempts the later purges that are undone. Only a policy's undo left out the rows above the cutoff.

**Fix:** Every undo offers only the rows at or below its purge's cutoff, and those of its listed keys.

**Test:** `TestUndoReturnsNoRowThatItsPurgeHasKept` in `internal/cli`.

**Cost:** `row_count` and `Superseded` no longer include the rows that the purge kept. Speed was not measured.
