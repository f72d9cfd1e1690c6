# `status` reports an outage while leaderships or splits keep moving

State: fixed

**Found by:** the first run of 960 nodes, and a model tester.

**How it showed:** Without a fault, `status` listed 5 to 33 shards as unavailable. On nine nodes, 33 of 326 calls did so during pre-splits.

**Cause:** Nodes answer at different moments, so each sample missed some leaders. The third sample was returned even if its shards had been available in the other two.

**Fix:** A shard is unavailable only if four polls of its voters agree, and further samples if its route may be outdated. See [the design](../route-tree.md#status).

**Test:** `TestContinuousTransfersAreNoOutage` and `TestContinuousSplitsAndMovesAreNoOutage` in `internal/server/admin`.

**Cost:** A real outage is reported 0.3 s later.
