# A replica that returned after a recovery mixed the two histories, or overwrote the recovered one

State: fixed

**Found by** model testers of the operator's tools, in four forms. After `recover` had given up some writes, a node that held them returned:

- It acknowledged entries that it never stored. A scan at one timestamp depended on the leader, and 13 of 40 later puts were missing.
- The same on the directory lost receipts, so that reruns of named purges deleted newer messages.
- With a given-up split, its descriptors replaced the recovered one in every route, and the span could not be purged.
- While the recovered replicas had no leader, they installed its snapshot, and lost everything since the recovery.

**Cause.** Index and term identify an entry, and the generation orders descriptors, only while no committed entry is lost. A recovery
reused terms, generations and replica IDs, and nothing told a replica that one had happened without it.

**Fix.** An election that relies on a permit begins an epoch, as [the architecture](../../docs/internals/architecture.md#restarts-and-old-disks)
describes. The epoch is the high part of the term and of the generation, so splits, snapshots, the directory's records and the caches
of old clients follow it without a new field. It is at least the time in seconds, which was meant to order two recoveries that know nothing of
each other; [lineages](epoch-wrong-clock.md) do that instead. Until the recovery is committed, Raft compares logs below the commit index if the leader's term is of another epoch.

Options that failed:

- A jump of the term alone. The returning replica stalls, and its descriptors still win.
- Deriving a replica's epoch from its term. A given-up move can leave the old history a quorum of its own, which adopts the new terms.
- Rebuilding every replica whose last committed entry the peer's log no longer shows. It was built first. In 9 of 1,500 seeds, sound
  disks then lost votes or entries after a recovery that had given up nothing. The recovery now records where it cut the log.
- Announcing an epoch only while it is the sender's latest. In 1 of 6,000 seeds, replicas that had logged a second recovery ignored those that had
  missed the first, without telling them why, and no election could finish. `TestReplicasReturnBetweenTwoRecoveries` repeats that.

**Tests.** `TestReplicaWithGivenUpEntriesIsRebuilt`, `TestGivenUpSplitDoesNotReplaceTheRecoveredShard` and
`TestReplicasThatLoseNothingJoinTheRecoveredShardWithoutSnapshots` in `internal/store`. The simulation's
`TestNodesReturnAfterARecoveryThatGaveUpWrites` returns one or two such nodes under load and faults. It found a gap in the first fix: a route
cache kept the bounds of a given-up split, so that every cross-shard write over them was aborted. It omits the checks of the replicas' logs,
which assume that a committed entry stays committed. Without the fix, 45 of its 60 seeds fail.

The exhaustive check of rejoin has no epochs: its Raft identifies an entry by its whole
log, so it cannot show a reused term.

**Cost.** New fields in the log, the checkpoint and the peer protocol. A recovered shard's messages grow by 11 bytes or more, and its
log entries by 7. The rebuild erases the last copy of the given-up writes. Speed was not measured.
