# A node without the restore's record did not pause the retention policies

State: fixed

**Found by:** a model review of the retention policies, and reproduced in the simulation.

**How it showed:** A shard's leader received no records of the directory during a restore. It removed rows by a restored policy before `recover finish`, although the ledger may lack an exemption.

**Cause:** The pause depended only on the node's copy of the record.

**Fix:** A shard's policies also pause while its state names a restore of which the node has no record. If a recovery has followed the restore, that recovery's pause applies instead, because the record may be lost.

**Test:** `TestRetentionWaitsForTheRecordOfARestore` in `internal/simulation`.

**Cost:** None.
