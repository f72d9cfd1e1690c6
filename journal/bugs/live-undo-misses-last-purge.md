# A live undo of a policy could miss its last purges

State: fixed

**Found by:** a model tester of the operator's tools, by reading. It was shown only in the simulation.

**How it showed:** Just after an outage of the repository, the plan of `backup restore --live --undo POLICY_ID` lacked the policy's last purge, whose rows would have stayed removed without an error.

**Cause:** The restore resolves the policy in the ledger, after a sync. A sync promises only the marks: it also finishes if the round could not read the receipts, has withheld some, or has added only their first page.

**Fix:** Before the sync, the restore lists the cluster's receipts above the ledger's timestamp that `--undo` names. It fails with `UNAVAILABLE`, which clients repeat, until the ledger has each that it must undo.
Making the sync wait for all receipts would have let any unavailable shard block every undo.

**Test:** `TestLiveUndoOfAPolicyWaitsForItsLastPurgeInTheLedger` in `internal/simulation`.

**Cost:** One listing of the recent receipts in the first call of a live undo, and in each dry run.
