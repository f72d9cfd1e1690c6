# No critical alert fired for a shard with three full disks

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** Another program filled the disks of three followers. Every write failed and `status` said `UNAVAILABLE`, but both gauges of `TidemarkShardUnavailable` stayed 0.

**Cause:** The followers still answered heartbeats, so the leader stayed, and the gauge counted only replicas without a leader.

**Fix:** `tidemark_leaderless_replicas` also counts a leader that has no quorum of healthy voters with working disks. Existing alert rules need no change.

**Test:** `TestLeaderHasNoHealthyQuorumWithThreeFullDisks` in `internal/store` covers that condition. Only the tester's script, on real processes, has read the gauge.

**Cost:** None.
