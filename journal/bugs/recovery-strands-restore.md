# A recovery that lost the end of a restore left it unfinished for good

State: fixed

**Found by:** a model tester of earlier leads.

**How it showed:** One voter was killed during a restore, which succeeded, and the other two then lost their logs. After `recover`, a data shard
stayed closed. If it was the directory that went back, the restore stayed in `closing`, and holds and backups were refused.

**Cause:** The directory and each shard store the restore's state separately. `runState` never opened a shard once the record was complete, and restarted
an unfinished record by closing shards, which a finished shard refuses. In the state `opening` it opened shards that had lost rows.

**Fix:** A successor surveys the shards. It repeats an unfinished restore only on those that the restore has not opened. After a complete one it restores the closed shards again, with every purge
that the cluster has a receipt of, and leaves the settings and holds alone. Two details would otherwise give wrong answers:

- A closed shard can have held versions without their tombstones, while the hold has since been released. The survey reports the hold, and the shard gets the whole history.
- If the predecessor has served, the restored time must not stand for the successor's bases. It takes the repository over as after any recovery.

A closed shard stays closed if its rows can no longer be computed: the files or the later receipts have expired, the exact times of over 20 stale spans were removed, or the directory has lost the whole record.

**Test:** `TestRestoreFinishesAfterARecoveryThatLostItsEnd`, for each state, `TestBackupsHaveTheWritesBetweenARestoreAndARecoveryThatLostItsEnd` and `TestRepeatedRestoreKeepsThePurgesOfAReleasedHold`
in `internal/simulation`. The reproduction on real processes passes, with `--drill` added, and with `recover finish` repeated until the restore is complete.

**Cost:** A restored cluster surveys its shards once after a recovery, and before each step of a repeated restore. A recovery in the state `opening` reads the rows of the closed shards again.
