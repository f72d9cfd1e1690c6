# A replica cannot be moved or rebuilt from a leader whose disk is completely full

State: open

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** A move off full disks had not ended after a minute, and ended once space was freed. The journal also reports followers
that receive snapshots for ever, on a nearly full disk or if they are slower than the load; only the former was repeated.

**Cause:** A snapshot is read from a checkpoint, which the leader cannot write.

A follower keeps its own tables until the snapshot is complete, so its disk must hold the shard twice.

**What is left:** Both, with no fix attempted. The node's [own writes](bug-full-disk-node-exit.md) stop while checkpoints still fit, so
the first takes a disk that another program has filled. A follower could [drop its tables](bug-corrupt-rebuild-space.md) as a corrupt one
does, but it would also have to drop its log, and so forget acknowledged entries for the sake of availability.

**Test:** `TestReplicaMovesOffFullDisks` and `TestFollowerCatchesUpOnADiskThatHoldsItsShardOnce` in `internal/store`.
