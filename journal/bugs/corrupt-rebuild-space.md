# A corrupt replica is never rebuilt on a disk that cannot hold it twice

State: fixed

**Found by:** a model tester of the core.

**How it showed:** After one flipped bit, each snapshot ended with ENOSPC and began again. The shard stayed under-replicated, and a purge
became overdue.

**Cause:** A corrupt replica's tables stayed until a snapshot had replaced them.

**Fix:** When a snapshot from the shard's leader finds the disk full, the node removes the tables that only the corrupt replica uses. Its
checkpoint stays in the manifest, so a restart finds it corrupt again. Removing the shard instead would have recorded the replica as having
left.

**Test:** `TestCorruptReplicaIsRebuiltOnADiskThatHoldsItOnce` in `internal/store`.

**Cost:** A new field in the peer protocol. The readable parts of those tables are gone before their replacement has arrived.
