# Replicas of two recoveries that did not know each other can wait for the operator

State: open

**Found by** the model that replaced [the order of epochs](bug-epoch-wrong-clock.md) by lineages. It takes two recoveries of one shard, of which the
second relies on a disk from before the first.

- If most clocks were ahead in the first recovery, its replicas have the higher epoch and are never rebuilt. On real processes the later history
  kept serving through all five nodes, but `status` called it unavailable until the two returned nodes were stopped.
- By reading, a child that the first history split off stays on each node that has no replica of its parent. It keeps its rows, and with a
  quorum it serves the clients that still have its route.

Nothing is discarded, and `status` warns. [The runbook](../docs/runbook.md#after-a-recovery) has the remedy.

**Cause.** Terms, generations and the directory's records only increase, so a replica cannot be rebuilt into a lower epoch. A child has no
quorum of its parent to ask.

**Possible fix, not tried.** The history that holds the quorum begins a further epoch above the other one, and names that one in its lineage.
Two histories with disjoint voters could both do so, which needs a rule and a simulation first.

**Test.** The last assertion of `TestEarlierRecoveryWithAHigherEpochReplacesNoReplica` in `internal/store` is an expected failure.
