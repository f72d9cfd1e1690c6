# A recovery that loses the end of a restore leaves it unfinished for good

State: open

**Found by:** a model tester of earlier leads.

**How it showed:** One voter was killed during a restore, which succeeded, and the other two then lost their logs. After `recover`, a data shard
stayed closed. If it was the directory that went back, the restore stayed in `closing`, and holds and backups were refused.

**Cause:** The directory and each shard store the restore's state separately. `runState` never opens a shard once the record is complete, and restarts
an unfinished record by closing shards, which a finished shard refuses.

**Fix:** None was tried. After a recovery, the record should be compared with the shards: closed ones are restored again, and the record is completed
if all are open.

**Test:** The expected failure `TestRestoreFinishesAfterARecoveryThatLostItsEnd` in `internal/simulation`.
