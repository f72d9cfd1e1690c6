# Without the directory, a restarted voter refused the child of a split that it had missed

State: partly fixed

**Found by:** a model tester of the core.

**How it showed:** A voter was down during a split, and returned while the directory had no quorum. It received the parent but never the
child, which stopped at the next failure although three of its voters ran.

**Cause:** A process created no replica before a linearizable read of the directory, which protects against
[forgotten removals](bug-forgotten-replica-removal.md) and against rows on a decommissioned node.

**Fix:** A voter needs no such read if an intact replica of this process held its keys until a snapshot skipped the split. Applying the
split from the log would have created the same replica without asking. A repaired or restored disk is not intact, and still waits. The
manifest, the log and the saved descriptors are still checked for a removal.

**What is left:** A node that rebooted cannot tell its disk from a restored one, and one that
[restarts between the two snapshots](bug-restart-between-split-snapshots.md) has no record of the split. Both wait for the directory.

**Test:** `TestNodeThatMissedASplitReceivesItsChildWithoutTheDirectory` in `internal/simulation`, and the expected failure
`TestRebootedNodeThatMissedASplitReceivesItsChildWithoutTheDirectory`.

**Cost:** None.
