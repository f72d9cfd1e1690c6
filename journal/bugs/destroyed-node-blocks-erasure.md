# A destroyed node keeps a purged bound from being merged away

State: fixed

**Found by:** a model tester who checked a record of clients' requests.

**How it showed:** One of five nodes was declared destroyed, and none replaced it. A purge of a bound, and later purges in both shards, were never erased.

**Cause:** A merge needed every voter, and a destroyed one stays in the descriptor until it is replaced.

**Fix:** A merge omits the voters on destroyed nodes, but not those that are merely down.

**Test:** `TestDeletedBoundLeavesEveryFile/destroyed_node` in `internal/simulation`.

**Cost:** None.
