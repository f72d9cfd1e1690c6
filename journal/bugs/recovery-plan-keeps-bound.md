# The plan of a recovery keeps the shard bounds of its time

State: partly fixed

- Group: Erasure and access
- Trigger: A recovery leaves a shard lost, or its plan cannot be trimmed for a rarer reason, and the row from which a shard's bound was taken is deleted later
- Effect: Each node's file `recovery` keeps that key prefix
- Workaround: Export and import into a new cluster.

**Found by:** a model review of [purged bounds](split-key-outlives-erasure.md), and reproduced in the simulation.

**How it showed:** A shard began at a row's key, and the cluster was recovered. The row was purged afterwards. When the receipt said `erased`, the bound had left every
file but `recovery`, where each node had it twice.

**Cause:** Each node keeps every plan for ever, with each shard's span. They say which earlier purges were given up or undone, and a node that joins receives them.

**Fix:** From cluster version 7 each node [trims a plan](../trimmed-plans.md) to the IDs of its given-up purges, and a bound's erasure waits for that.

**What is left:** The plans that cannot be trimmed. A lost shard may hold receipts that a later recovery publishes, and only the bounds say whether those were given up.

**Test:** `TestPlanOfARecoveryKeepsNoDeletedBound` in `internal/simulation`. `TestPlanWithALostShardKeepsNoOtherBound` in `internal/recovery` is expected to fail.

**Cost:** None.
