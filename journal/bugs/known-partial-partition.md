# Cross-shard calls stall while some links of a node stay cut

State: fixed

**Found by:** the project's own review; the simulation excused such stalls, and a model tester of the clients' record showed them on real
processes.

**How it showed:** With some links of two nodes cut, a purge was aborted, or a scan was unanswered, until the links returned.

**Cause:** [Stale bypass marks](stale-relay-bypass.md) hid working relays, and [leaders stayed](known-cut-link.md) at the ends of cut links.

**Fix:** Those two. No stall showed in 9,000 seeds of the profile `minority`, or in 63 rounds of cuts on real processes. The simulation fails every
seed that makes no progress.

A node whose last request to each of a shard's voters got no response now relays through any live peer. The writes of the first seconds still abort, and are retried.

**Test:** `TestSeeds` with `-profile minority` in `internal/simulation`.
`TestCrossShardWriteCompletesWithoutALinkFromItsHomeToAnyReplicaOfAParticipant` in `internal/directory`.
