# A restore from a take-over that had undone a policy removed that policy's rows again

State: fixed

**Found by:** a model developer, by reading the code. It is shown only in the simulation.

**How it showed:** A take-over with `--undo POLICY_ID` was lost just after it had recorded its rows in the ledger. The next restore had those rows, their purges as `undone`,
and the policy with its old `--keep`. After `recover finish`, the policy removed the rows.

**Cause:** The take-over appended its rows' timestamp and its marks in one segment. That it had set the policy to `forever` followed only in the first round of the ledger.

**Fix:** That segment also replaces the stopped policies.

**Test:** `TestTakeOverRecordsItsStoppedPolicyWithItsUndo` in `internal/simulation`.

**Cost:** None. The format is unchanged.
