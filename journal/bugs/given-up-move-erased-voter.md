# A voter that a given-up move had erased was not rebuilt

State: fixed

**Found by** the simulation, once its given-up histories included moves. The recovered descriptor listed a replica that its node had erased when the
move finished. The shard served, but with one voter fewer, although every node ran.

**Cause.** A node never recreates a replica that it has erased: with their erased peers back, the replicas that missed a move could elect a second leader.
The repair of placement replaces only the replicas of unreachable nodes.

**Fix.** The node answers the leader's heartbeat with `KindErased`. The leader of a recovered shard then removes that voter by a membership change, and
the repair of placement adds a replica with a new ID, on any node. No erased ID returns, and a quorum of the remaining voters is one of the previous
configuration or intersects each of them, as for any removal.

Recreating the ID was rejected: the manifest's record of a removal has no epoch, so a node cannot tell a snapshot that a recovery has made current
again from a delayed one.

**Tests.** `TestVoterErasedByAGivenUpMoveIsRebuilt` in `internal/simulation` was an expected failure. `TestNodesReturnAfterARecoveryThatGaveUpWrites` no longer
replaces such voters for the system.

**Cost.** Two membership changes and one snapshot for each such voter.
