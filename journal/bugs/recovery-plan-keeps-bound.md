# The plan of a recovery keeps the shard bounds of its time

State: open

- Group: Erasure and access
- Trigger: A cluster is recovered, and the row from which a shard's bound was taken is deleted later
- Effect: Each node's file `recovery` keeps that key prefix
- Workaround: Export and import into a new cluster.

**Found by:** a model review of [purged bounds](split-key-outlives-erasure.md), and reproduced in the simulation.

**How it showed:** A shard began at a row's key, and the cluster was recovered. The row was purged afterwards. When the receipt said `erased`, the bound had left every
file but `recovery`, where each node had it twice.

**Cause:** Each node keeps every plan for ever, with each shard's span. They say which earlier purges were given up or undone, and a node that joins receives them.

**Fix:** None was built. Joining the plans of the two shards would turn erased purges on one side into `given_up`, or hide a purge that was given up on the other.
Left to try: store those states in the receipts' rows, and then replace the plans on every node by ones without shards. Plans are immutable, and a node reads them before the directory.

**Test:** `TestPlanOfARecoveryKeepsNoDeletedBound` in `internal/simulation`, which is expected to fail.

**Cost:** None.
