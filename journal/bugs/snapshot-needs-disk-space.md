# A snapshot needs disk space

State: partly fixed

- Group: Outages and crashes
- Trigger: A follower is too slow for its shard's load
- Effect: Its catch-up does not finish, so purges neither free nor erase its rows
- Workaround: Add a node, or lower the load or `--split-size`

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

**Second fix:** A snapshot now carries an estimate of its size. If it finds the disk full, but would fit without the follower's unshared tables, the follower discards those.
The margin is half of the [space for compactions](../disk-allocator.md). Snapshots of other data shards wait meanwhile, for up to a minute between two transfers.
The first version also removed the log, as for corruption, and the simulation found a lost vote in 2 of 3,000 seeds. A log that ends before the snapshot now stays.
It also discarded the tables of a follower that the quorum needed. That replica could not rejoin, so with two of five nodes lost, the shard stayed unavailable even after space was freed.
A leader now sends the estimate with each chunk, and only while it has an up-to-date quorum without the follower (`TestFollowerThatTheQuorumNeedsKeepsItsOutdatedTables`).

**What is left:** Nothing was tried for a follower that is slower than the load. Another program, or growth of the shard, can still take the freed space; the replica then waits like a corrupt one.

**Third fix:** Until [bounded tables](../bounded-tables.md), a shard that took most of a disk could not be compacted there. On real processes, a disk of 240 MiB caught up with a shard of 200 MB in one table, but a purge of half of its rows
freed nothing within 30 s. Its four peers of 300 MiB were freed.

**Tests:** `TestReplicaMovesOffFullDisks`, `TestFollowerCatchesUpOnADiskThatHoldsItsShardOnce`, `TestPurgeFreesASmallerDiskThatFilledFirst` and
`TestShardSurvivesAPowerLossAfterAFollowerHasDiscardedItsOutdatedTables` in `internal/store`. `TestFollowerWithoutRoomForASnapshotVotesAfterAPowerLoss` failed with the first attempt.
`TestPurgeFreesADiskThatOneShardNearlyFills` covers the third fix. A slow follower has no test.

**Cost:** A transfer keeps those write buffers in memory until it ends, even if they are flushed meanwhile. A replica that has discarded its tables must rejoin.
