# After a `recover`, Go clients could freeze a shard's route

State: fixed

**Found by:** two model testers, of the operator's tools and of the storage engine.

**How it showed:** Long after a recovery that lost nothing, a split or move made a client's scans, puts and purges fail until it was replaced.

**Cause:** A regression of the [lineages in descriptors](recover-replica-diverges.md). Responses are decoded without copying, and the route cache copied
only the two bounds. The lineage's key kept pointing into the receive buffer, and later bytes could rank the cached route above every true one.

**Fix:** The cache copies the whole descriptor.

**Test:** `TestCachedRouteOutlastsTheReceiveBuffer` in `client`.

**Cost:** A few allocations for each route in an error.
