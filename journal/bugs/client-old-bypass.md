# The Go client's bypass of a former leader never expires

State: refuted

**Found by:** a model reviewer, by reading, as a sibling of [the nodes' stale bypass](stale-relay-bypass.md).

**The suspicion:** The client keeps the same mark, which only calls to a leader end.

**Why it is harmless:** A node refused marked peers as relays. The client reads the mark only for a shard's leader, never for a follower that is to
forward. When a marked node leads again, the first call that goes around it causes a probe, and a quick answer ends the mark. That holds
even if no follower is reachable.

**Test:** `TestOldBypassDoesNotHideALeaderWhoseFollowersAreUnreachable` in `client` passes without a change.
`TestClientGoesAroundItsFaultyPathToALeader` in `internal/simulation` shows that the mark ends.
