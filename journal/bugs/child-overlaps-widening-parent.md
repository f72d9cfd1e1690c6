# A node that returned after a recovery stopped at the next split

State: fixed

**Found by:** `TestNodesReturnAfterARecoveryThatGaveUpWrites`, once an unrelated change had altered the timing of its simulation.

**How it showed:** The node stopped with `cannot create shard: the ID is zero or in use`.

**Cause:** A recovery had given up a split, so the node's shard was narrower than the snapshot that replaced it. While that was being installed, the
check for overlaps still used the narrow span. The shard split again, and the node accepted the new child's snapshot before it applied that split.

**Fix:** The check also uses the span of a snapshot that is being installed.

**Test:** `TestNewChildWaitsForTheSnapshotThatWidensItsParent` in `internal/simulation`, of whose 30 seeds 4 failed.

**Cost:** The child's snapshot is refused until the parent has applied the split, as in any other order.
