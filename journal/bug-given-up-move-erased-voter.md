# A voter that a given-up move had erased is not rebuilt

State: open

**Found by** the simulation, once its given-up histories included moves. The recovered descriptor lists a replica that its node erased when the
move finished. The shard serves, but with one voter fewer, although every node runs.

**Cause.** A node never recreates a replica that it has erased: with their erased peers back, the replicas that missed a move could elect a second leader.
The repair of placement replaces only the replicas of unreachable nodes.

**Why it stays open.** The manifest's record of a removal has no epoch, so a node cannot tell a snapshot that a recovery has made current again from a delayed
one. A safe fix replaces the voter under a new ID on the same node, which needs a membership change that removes a voter first. No write is at risk beyond
the lower redundancy, which `status` shows. `tidemark shard move` replaces the voter, and the simulation checks that.

**Test.** `TestVoterErasedByAGivenUpMoveIsRebuilt` in `internal/simulation` is expected to fail.
