# A purge passed `--max-shards` on a node that had missed a split

State: fixed

**Found by:** a model that read the code. A scripted simulation then showed it.

**How it showed:** A node was cut off during a split. As it returned, it accepted a purge of both shards, with an explicit cutoff from before the split, against a limit of one.

**Cause:** The count used the node's cached routes. [The check of the size](limit-stale-replica.md) reveals a split only on a replica that has applied it, and a replica that is behind can
answer for an older cutoff.

**Fix:** While the size is measured, the node refreshes the routes of the spans from their leaders, and then counts again.

**Test:** `TestShardLimitCountsASplitThatTheGatewayHasMissed` in `internal/simulation`.

**Cost:** One linearizable read of each shard for a purge without `allow_large`, concurrent with the measurement. Not measured. A preview now needs the leader of each of its shards.
