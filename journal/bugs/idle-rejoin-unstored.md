# A Rejoin that a Current replica applied was not stored on an idle shard

State: fixed

**Found by:** a model tester of replication, by reading.

**How it showed:** Only in a test, which logs a Rejoin for an incarnation that is already Current, as a delayed probe can. After a process
restart the replica counted as superseded, and with two voters down the shard elected no leader.

**Cause:** The rejoin timestamp was stored only with the next append.

**Fix:** The apply stores a changed record. A crash between the entry's append and that sync still leaves the disk looking superseded,
which is the safe side.

**Test:** `TestRejoinThatACurrentReplicaAppliesSurvivesARestart` in `internal/store`.

**Cost:** One log sync for each such Rejoin.
