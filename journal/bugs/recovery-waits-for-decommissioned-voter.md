# A recovered shard waits for a decommissioned node

State: open

**Found by:** a model tester of earlier leads.

**How it showed:** The only usable log of a shard was from before a move, and named a node that had since been decommissioned but still ran. Two runs
of `recover` left the shard "missing on" that node.

**Cause:** `MakePlan` makes every node that answers a member. The first election waits for a copy on each voter that is a member, and a decommissioned
node accepts none.

**Fix:** None was tried. The plan should exclude decommissioned nodes from the voters that this election awaits.

**Test:** The expected failure `TestRecoveredShardDoesNotWaitForADecommissionedVoter` in `internal/simulation`.
