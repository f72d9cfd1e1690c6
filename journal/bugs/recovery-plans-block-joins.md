# The plans of all recoveries outgrow the answer to a join

State: partly fixed

- Group: Outages and crashes
- Trigger: The plans of all recoveries exceed 2 GiB, or cannot be sent within 15 s
- Effect: No node can join
- Workaround: Restore a backup into a new cluster

**Found by:** a model tester of earlier leads.

**How it showed:** After eight recoveries of a cluster with 300 bounds of 4 KB, a new node logged "received message larger than max" for good. By
extrapolation, 9,000 shards with short bounds needed about 17 recoveries.

**Cause:** Every plan is kept, with the bounds of all its shards, and `Directory.Register` returns all of them in one message, whose limit was 17 MiB.

**Fix:** A joining node accepts an answer of up to gRPC's 2 GiB. It keeps the whole history in memory anyway, so the lower limit protected nothing.

**Still open:** The history grows with each recovery, and must reach a new node within the 15 s of a join. Dropping the shards of old plans is unsafe, because `given_up` is
computed from them; [the bounds in plans](recovery-plan-keeps-bound.md) need the same redesign.

**Test:** `TestJoinAcceptsAHistoryAboveTheLimitOfOtherMessages` in `internal/server/formation`. `TestAnswerToAJoinDoesNotGrowWithEachRecovery` in `internal/simulation` is expected to fail.

**Cost:** None.
