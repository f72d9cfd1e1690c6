# Calls fail for 30 s after a large pre-split

State: fixed

**Found by:** the first run of 960 nodes.

**How it showed:** 193,516 calls failed in 45 s, and the nodes answered 5 million with `WRONG_SHARD`.

**Cause:** A key whose record had not arrived kept its ancestor's route, whose nodes no longer had the shard. The client asked other nodes, which lacked the same record.

**Fix:** `WRONG_SHARD` names the cached route, and a node whose route leads back to itself [looks it up at the directory](../route-tree.md).

**Test:** `TestForwardedWriteDoesNotWaitForTheFeed` and `TestDirectRequestsWithAStaleRouteCostOneLookup` in `internal/directory`.

**Cost:** At most 1,000 lookups per second on the directory's leader.
