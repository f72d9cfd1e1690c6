# Erasure waited while several links were cut and no voter reached all replicas

State: fixed

**Found by:** the project's own review of the fix for [one cut link](known-cut-link.md).

**How it showed:** In a simulated cluster of five nodes, three links were cut, so that each node missed a peer but reached a quorum. One node
still held a purged row at the deadline. The purge was erased once the links had healed.

**Cause:** Raft messages are not relayed, so a replica without a link to its leader gets no entries, and here every possible leader misses one.

**Fix:** A replica without a leader already tells its peers what it has applied, and already accepts their snapshots. A follower that reaches both it and the leader, while the
leader's heartbeats say that the leader does not, now sends it a snapshot whenever it is behind by an eighth of the time from the history to the deadline.
In 2 of 60 seeds, that first version failed: the replica still followed an earlier leader, which it asked only once a minute. It now asks when its entries are overdue
and a peer is down. Asking without the second condition caused an additional election in `TestStarvedNodesElectALeaderAfterPowerLoss`.

A relay of Raft messages was rejected, because elections, read confirmations and cutoffs all assume direct links. So was a rotation of the leadership, which the
balancer would undo. The replica still serves no recent read. One that reaches no follower of the leader counts as an unreachable node.

**Test:** `TestPurgeIsErasedAlthoughNoVoterReachesAllReplicas` in `internal/simulation`.

**Cost:** While the links are cut, a snapshot of each such replica every 2.5 hours with the default settings; not measured.
