# A recovered shard waits for a decommissioned node

State: fixed

**Found by:** a model tester of earlier leads.

**How it showed:** The only usable log of a shard was from before a move, and named a node that had since been decommissioned but still ran. Two runs
of `recover` left the shard "missing on" that node.

**Cause:** `MakePlan` made every node that answered a member. The first election waits for a copy on each voter that is a member, and a decommissioned
node accepts none.

**Fix:** The survey leaves such a node out, as if it were stopped, if it has no log and its own copy of the directory lists it as removed. It stays a member
if a quorum needs it, so no recovery is refused that was possible before. A shard whose quorum needs it still does not serve, as with any lost majority.

**Test:** `TestRecoveredShardDoesNotWaitForADecommissionedVoter` in `internal/simulation`.

**Cost:** `recover` lists that node as missing, and so watches a backup repository for 14 s. One more plan is computed for each such node.
