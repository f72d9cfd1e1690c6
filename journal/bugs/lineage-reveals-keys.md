# After a recovery, a tenant's routes contain a key of another tenant

State: fixed

**Found by:** a model tester of the epochs. It is a regression: the descriptors of `128b67c` had no lineage.

**How it showed:** A shard started at a key of tenant a, and also held tenant b's prefix. After `recover`, `GetRoutes` returned that key to a
user with only `read` on `b/`. It still did after a split at `b/`, because every child inherits the lineage. No value is revealed.

**Cause:** `Policy.ClipRoutes` narrows a descriptor's `Start` and `End`, but copies the `ShardStart` of each recovery in its `Lineage`.

**Fix:** A clipped route has no lineage. Narrowing its keys was rejected: clients order routes by them, and two narrowed keys can be equal.

**Cost:** A tenant's client orders routes only by generation, as earlier clients do. If a child whose split was given up has been recovered
separately, such a client can keep its route until it restarts. A number with the order of the keys would avoid that.

**Test:** `TestClippedRouteOfARecoveredShardHasNoForeignKey` in `internal/security`.
