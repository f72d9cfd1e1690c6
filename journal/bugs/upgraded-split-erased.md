# A replica that release 0.1.0 moved away was erased without its logged split

State: fixed

The [journal on pending splits](../pending-splits.md) admitted it. Release 0.1.0 could move a parent's replica before a quorum held the child. If the upgrade fell into those seconds, the moved replica
was erased without applying the split in its log, and the child had one copy fewer until its peers sent a snapshot. Losing rows took two more lost disks in that time.

**Cause.** A removal did not look at the replica's log.

**Fix.** A replica that has left its shard stays while its log has an unapplied split that nothing decides. Each proposal of a split gets new shard IDs, in 0.1.0 too, so a route with the child's ID and
start key proves that this entry was committed. The replica then applies it, and is removed afterwards. Any other shard that holds the key at a later generation disproves it. An earlier review
had rejected this proof, on the wrong assumption that two entries can name one child. The rule applies to every removal, because an entry does not name its release.

**Test.** `TestReplicaRemovedByTheFirstReleaseKeepsItsLoggedSplit`. It was not reproduced on real processes.
`TestSplitRulesAfterAMoveOfTheFirstRelease` checks the rule exhaustively, and loses a copy without it.

**Cost.** Such a removal waits for the child's route, and then for the node's next report. Erasure on that node waits with it.
