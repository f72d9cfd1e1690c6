# One cut link makes `status` report a shard that serves as unavailable

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** The endpoint's link to a leader was cut. `status --check` said "no leader yet" and exited with 3, while puts through that endpoint
succeeded.

**Cause:** A shard counted as led only if its leader answered the node that collects the status.

**Fix:** From the second sample on, a leader also counts if it forms a quorum with the voters that follow it and have its heartbeats. The first sample
stays strict, because followers take a moment to notice a failed leader. Relaying the query was rejected: it would hide the cut link, and double the
wait for a dead node.

**Test:** `TestShardIsAvailableIfAQuorumFollowsALeaderThatDoesNotAnswer` in `internal/server/admin`.

**Cost:** None.
