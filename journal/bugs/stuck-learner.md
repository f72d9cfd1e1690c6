# A repair never ended if its target's disk filled or stalled

State: fixed

**Found by:** a model tester of the core.

**How it showed:** The shard kept its dead voter beside a healthy free node, and could not split.

**Cause:** The planner adopted any learner on a live node as a move in progress, and a leader gave up only on a node that is down. A node
without replicas syncs no log, so its stalled disk went unnoticed.

**Fix:** The planner has a learner removed whose node cannot receive a replica. A node reports a write for a new replica that has hung for
20 s, and then counts as full. No move starts towards a node whose space above the reserve is less than the shard, or the same node would be
chosen again.

**Test:** `TestRepairLeavesALearnerWhoseDiskFills`, `TestRepairLeavesALearnerWhoseDiskCannotHoldTheShard`,
`TestRepairLeavesALearnerWhoseDiskStalls`.

**Cost:** Three fields in peer messages. A copy is abandoned if one of its writes takes 20 s.
