# Replicas of two recoveries that did not know each other waited for the operator

State: fixed

**Found by** the model that replaced [the order of epochs](epoch-wrong-clock.md) by lineages. It takes two recoveries of one shard, of which the
second relies on a disk from before the first.

- If most clocks were ahead in the first recovery, its replicas had the higher epoch and were never rebuilt. On real processes the later history
  kept serving through all five nodes, but `status` called it unavailable until the two returned nodes were stopped.
- A child that the first history split off stayed on each node that had no replica of its parent, with its rows.
- The new simulation showed that both histories of the directory assigned the same shard IDs, to different spans.

**Cause.** Terms, generations and the directory's records only increase, so a replica could not be rebuilt into a lower epoch. Only the parent's
replica had the proof that its history had ended, and no descriptor recorded it.

**Fix.** The proof is as before: a quorum of a replica's own voters answers from the other history, after the replica's recovery. It now works
for either order of the epochs, and the replica sends it to the other history's leader. That leader wins an ordinary election for the first
term of an epoch above both. Its first entry names the replaced epoch in the lineage, and gives up nothing. From then on lineages order the
two histories, so the existing rules rebuild the replicas, remove the children and replace the routes. The other shards of the surviving history
learn of the replacement from the directory and do the same, because only descriptors that overlap are compared.

Two histories with disjoint quorums cannot both do so, since neither has the proof. If the other history has the higher epoch and no leader, the replica
is rebuilt at once as before, because the election may need it. Its node then [saves the replacement](replacement-lost-at-restart.md), and it and its peers request it from each later leader.
After a recovery of the directory, shard IDs continue at the epoch times 1,000,000, and node IDs skip a number that depends on the epoch.

The first version [did not survive one kill in that election](epoch-election-kill.md).

Rejected: a proof by the surviving leader, from the directory's descriptor of the other history. Its knowledge of its followers can be older than that
history's recovery.

**The rest cannot be fixed.**

- If a move has given each history a quorum of its own, both serve, and `status` warns. No fix exists: exchange the order of the two recoveries, and restore the
  shared node to its disk of the first. Every node then has the same bytes, except for readings of clocks.
- If no replica of the first history's parent returns while the other history has a leader, nothing records the replacement. Its children stay, and `status` warns
  of each one on a running node. Erasure waits for that node. Both failed if the node had [joined between the recoveries](node-between-recoveries.md).
  The child cannot prove the replacement itself. The most that it can learn is that a quorum of its voters holds the other history's parent. It sees the same if its
  own history is the later one and still serves beyond a partition: two of its voters were absent since the earlier recovery, and a third has one old disk. The child then
  has the only copies of acknowledged writes, and serves again once those voters are rebuilt. Only a replica of its parent, or the operator, can tell the two cases apart.
- Both histories of the directory can still assign one node ID to two new nodes, with a probability of about one in a million for each pair of them. They exchange no message, so they can
  only draw from the same finite range.

[The runbook](../../docs/runbook.md#after-a-recovery) has the remedy.

**Tests.** `TestEarlierRecoveryWithAHigherEpochReplacesNoReplica` and `TestEarlierHistoryWithTwoRecoveriesIsReplaced` in `internal/store`.
`TestNodesOfAnEarlierRecoveryReturn` in `internal/simulation` returns the first history under load and faults; 25 of its 40 seeds failed without the fix.
`TestChildOfAnEarlierRecoveryIsRemovedWithoutItsParent` is expected to fail. The exhaustive check does not cover this logic, which is outside the rejoin machine.

**Cost.** One election for each shard of the surviving history, and a reload of the directory's records if that shard is among them. New fields in the descriptor and
the `Rejoin` command, and a new peer message. Shard IDs have 14 digits after a recovery of the directory. Speed was not measured.

**Since a recovery [founds a successor](../recovery-successors.md).** Two recoveries have two cluster IDs, so their replicas never meet. The mechanism and the tests above are gone.
`TestNodesReturnAfterARecoveryThatGaveUpWrites` and `TestVolumeOfAnotherRecoveryIsRefused` cover the disks that return.
