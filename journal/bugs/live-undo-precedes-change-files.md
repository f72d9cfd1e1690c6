# A live undo just after its purge was refused, with harmful advice

State: fixed

**Found by:** a model tester of the fixes for the undo commands, and by intermittent failures of `TestProcedureRestoresATenantAndACluster`. No release had the bug.

**How it showed:** `backup restore --live --undo NAME` failed as not covered, and advised `--allow-stale`, which omits the last puts before the purge.

**Cause:** The [new default time](live-undo-reverts-edits.md) is just before the purge, and the change files follow some seconds later.

**Fix:** The first call waits up to 30 s for them. It is then refused with the advice to repeat it.

**Test:** `TestLiveUndoRestoresTheRowsJustBeforeThePurge` in `internal/cli`, which no longer waits for the files itself.

**Cost:** The wait, during which the node reloads the ledger each second. Not measured.
