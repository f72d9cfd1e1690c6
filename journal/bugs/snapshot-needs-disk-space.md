# A snapshot needs disk space

State: partly fixed

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** A move off full disks had not ended after a minute, and ended once space was freed. The journal also reports followers
that receive snapshots for ever, on a nearly full disk or if they are slower than the load; only the former was repeated.

**Cause:** A snapshot was read from a published checkpoint with the current descriptor, which a leader with a full disk cannot write.

A follower keeps its own tables until the snapshot is complete, so its disk must hold the shard twice.

**Fix:** The sender reads a checkpoint that waits for disk space from its frozen write buffers and its tables. Its state is committed, so the receiver does
not depend on the sender's copy. The reader is taken from [the unreleased features](../../experiments/unreleased-features/README.md). On six processes, five of them with 3 MiB free for tables,
a move ended within seconds; before, it had not after eight minutes (one run each).

**Failed attempt:** A follower whose log lacked the last entry of a leader's snapshot kept that log, recorded a loss and [dropped its tables](corrupt-rebuild-space.md)
when the snapshot found the disk full. It then caught up on a disk that holds the shard once. But if the snapshot still does not fit, the node has no replica, and
a recovery election needs every voter: after a power loss the shard stayed unavailable with five undamaged disks. A check of the size first is not enough, because other shards
and programs can take the freed space.

**What is left:** The follower. It needs a replica that votes without its tables, which is a new state of the rejoin protocol. Nothing was tried for one that is slower than the load.

Since [puts continue without a full minority](../full-minority.md), plain writes reach this state if one disk is smaller and no spare node can take its replicas. With one shard on
five simulated disks of 12 MiB, a purge of a quarter or half of the rows freed a disk that was up to 7% smaller, but none that was 12% or 20% smaller. At 20% its replica never applied the purge.

**Tests:** `TestReplicaMovesOffFullDisks` in `internal/store` failed without the fix, and the model test of `internal/lsm` now also installs unpublished checkpoints.
`TestFollowerCatchesUpOnADiskThatHoldsItsShardOnce` and `TestPurgeFreesASmallerDiskThatFilledFirst` are expected to fail. `TestFollowerWithoutRoomForASnapshotVotesAfterAPowerLoss` failed with the attempt.

**Cost:** A transfer keeps those write buffers in memory until it ends, even if they are flushed meanwhile.
