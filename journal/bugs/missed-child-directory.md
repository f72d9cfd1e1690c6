# Without the directory, a restarted voter refused the child of a split that it had missed

State: fixed

**Found by:** a model tester of the core.

**How it showed:** A voter was down during a split, and returned while the directory had no quorum. It received the parent but never the
child, which stopped at the next failure although three of its voters ran.

**Cause:** A process created no replica before a linearizable read of the directory, which protects against
[forgotten removals](forgotten-replica-removal.md) and against rows on a decommissioned node.

**Fix:** A voter needs no such read if a replica of the node held its keys until a snapshot skipped the split. Applying the
split from the log would have created the same replica without asking. The manifest, the log and the saved descriptors are still checked for a
removal, and the span [outlasts a restart](restart-between-split-snapshots.md).

The first fix required an intact parent, because a node that rebooted cannot tell its disk from a restored one. But the child of any other parent
starts Unproven, so the node is then in the state of a backup from just after the split, which the protocol must tolerate anyway. Two cases still
wait, because only the directory can tell that the replica was not removed: a parent that is not intact on a node that has recorded a loss, and a
node that starts without any data shard, which may have been reported as erased.

**Test:** `TestNodeThatMissedASplitReceivesItsChildWithoutTheDirectory`, `TestRebootedNodeThatMissedASplitReceivesItsChildWithoutTheDirectory` and
`TestNodeThatIsKilledBetweenTheSnapshotsOfASplitReceivesItsChildWithoutTheDirectory` in `internal/simulation`. In the exhaustive check
(`removed-skipped-child`), an old disk recreates the child after it has moved away.

**Cost:** None.
