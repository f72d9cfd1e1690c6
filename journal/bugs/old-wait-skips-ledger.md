# The waits of release 0.7.0 confirmed a purge that the ledger lacked

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** With an unreachable repository, the old `purge wait` succeeded. A restore then returned the purged row.

**Cause:** The state was `erased`, and the wait for the ledger was in a field that old callers do not read.

**Fix:** `GetPurge` and `ListPurges` report `committed`, with a delay, while the ledger is pending or fenced, unless the request has `reads_ledger_state`. The commands and all three clients set that.

**Test:** `TestCallerThatIgnoresTheLedgerStateSeesNoErasureBeforeTheLedgerHasThePurge` in `internal/cli`.

**Cost:** Callers of 0.8.0 and 0.9.0 also see `committed` during that time. Their waits end when they did before.
