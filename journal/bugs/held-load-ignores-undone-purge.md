# A load into a held, restored shard returned the rows of a purge that it did not name

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** Under a legal hold, a take-over restored an early time with `--undo`. A live restore of a later time, without `--undo`, then loaded a row that the purge had removed.

**Cause:** A load took the purges above the GC threshold from tombstones alone. A hold keeps that threshold below the restore, which copies no tombstone of a purge
that it undoes, or that a recovery has given up.

**Fix:** A load also reads the receipts through the timestamp of the shard's restore. They do not expire while the hold lasts.

**Test:** `TestLoadIntoAHeldRestoredShardAppliesAPurgeThatTheRestoreHasUndone` in `internal/simulation`.

**Cost:** Under a hold, a load of rows from before the restore makes the lookup of receipts that it makes without a hold. No format changes.
