# A recovery that lost nothing marked acknowledged purges `given_up`

State: fixed

**Found by:** a model tester of the replication core, whose check of the clients' record saw a name run twice.

**How it showed:** A cross-shard purge of other keys was prepared on a shard when the power failed, and the operator ran `recover`. Two later single-shard purges were
applied and kept, but their receipts said `given_up` for good, and a rerun purged again. No row was wrong.

**Cause:** [The record of what a recovery keeps](recover-named-purge-not-repeated.md) was one timestamp, which the oldest prepared range delete lowered.

**Fix:** The timestamp is the end of the kept log, and the recovery names the prepared purges. Beyond 64 of them it lowers the timestamp as before, which errs on the safe side.

**Tests:** `TestRecoveryGivesUpOnlyThePreparedAndLaterPurges` in `internal/shard`. `TestRerunRepeatsAPurgeWhoseResolutionWasGivenUp` in `internal/simulation` covers a named one.

**Cost:** A flag in the entry of a recovery, and 10 bytes in the shard's descriptor for each purge that was prepared then.
