# One cut link between a leader and a follower stops erasure

State: fixed

**Found by:** the project's own review; the manual or the journal admitted it, and a model tester of the clients' record showed it on real
processes.

**How it showed:** With that link cut, a purge was not erased by its deadline, and reads on the follower timed out.

**Cause:** Raft messages are not relayed, and a leader that has a quorum does not hand over.

**Fix:** Heartbeats list the peers that their sender has not reached within 2 s. A leader whose replica has been down for 2 s hands over to
the voter that misses the fewest of the shard's replicas, if that is fewer than its own count. The two delays keep a node that fails or
returns from looking like a cut link. The balancer offers no shard to a voter that misses more, and splits none for the resulting imbalance.
The existing count of down peers would not do: it includes nodes of other shards, so each dead node would have moved leaderships. In a first
version the balancer compared a peer's recent losses with its own lasting ones, so one flapping node stopped all balancing, which
`TestDegradedNodesCostAlmostNothing` caught.

If several links are cut, and no eligible voter reaches all replicas, some replica [gets only snapshots](several-cut-links.md).

**Test:** `TestPurgeIsErasedWithoutTheLinkBetweenALeaderAndAFollower` and `TestCrossShardWritesCompleteWhileLeadershipsLeaveACutLink` in
`internal/simulation`; `TestLeadershipsLeaveTheEndsOfACutLinkUntilItHeals` and `TestFailedFollowerMovesNoLeadership` in `internal/directory`.
The test of relays between two leaders drains the other nodes, so that both keep their shards.

**Cost:** Two bytes in each heartbeat, and four for each unreached peer. While a peer is down, a node visits its replicas once a second.
With five nodes and one cut link, three nodes lead all shards. The effect on speed was not measured.
