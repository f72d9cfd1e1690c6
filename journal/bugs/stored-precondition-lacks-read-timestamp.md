# A session read was older than the failed precondition of a retried purge

State: fixed

**Found by:** the simulation, in one of 2,000 seeds, before any release.

**How it showed:** A purge failed because its precondition's key had a row, and the next read of its session lacked that row.

**Cause:** A retried purge can get its stored result from `FindResult`, while its limits are still being checked. Only the path of a write added `read_timestamp` to the error.
That path also took the loop's applied timestamp, which is below a result that a running apply has already stored.

**Fix:** Both paths call `Replica.AddReadTimestamp`, which takes the highest logged timestamp during an apply.

**Test:** `TestRetriedPurgeWithAFailedPreconditionHasItsReadTimestamp` in `internal/simulation`.

**Cost:** None.
