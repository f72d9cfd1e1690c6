# A stale restore applied the purges of the policy that it undid

State: fixed

**Found by:** a model tester that followed other testers' leads.

**How it showed:** `--allow-stale --undo POLICY_ID` printed `Undone`, but a stale span lacked the rows that the policy had removed after the span's time.

**Cause:** A policy's purge was marked only if it followed the time of the other spans.

**Fix:** One function compares a purge with the times of the spans that it covers. It serves the plan and the marks of both kinds of restore.

**Test:** `TestStaleRestoreUndoesThePurgesAfterEachSpansOwnTime` in `internal/simulation`.

**Cost:** None.
