# A restart between the snapshots of a parent and its child makes the child Unproven

State: open

**Found by:** two model testers, by reading.

**How it showed:** In the simulation, a node that had missed a split was killed after it installed the parent and before it received the
child. With two other voters down, the child elected no leader until a fourth returned.

**Cause:** The skipped span is held in memory only.

**What is left:** No fix was attempted. The parent's snapshot does not name the children, so their log groups cannot be
[reserved](bug-split-crash-unproven.md). A durable span would need a new log record that a failed witness clears, and whose keys are used
up atomically with each child's creation. A mistake there lets a replica vote twice.

**Test:** `TestNodeThatIsKilledBetweenTheSnapshotsOfASplitVotesForTheChild` in `internal/simulation`.
