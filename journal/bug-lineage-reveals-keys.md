# After a recovery, a tenant's routes contain a key of another tenant

State: open

**Found by:** a model tester of the epochs. It is a regression: the descriptors of `128b67c` had no lineage.

**How it showed:** A shard started at a key of tenant a, and also held tenant b's prefix. After `recover`, `GetRoutes` returned that key to a
user with only `read` on `b/`. It still did after a split at `b/`, because every child inherits the lineage. No value is revealed.

**Cause:** `Policy.ClipRoutes` narrows a descriptor's `Start` and `End`, but copies the `ShardStart` of each recovery in its `Lineage`.

**What is left:** No fix was attempted, for lack of time. Clients order routes by these keys, and two narrowed keys can be equal, so
narrowing them is not enough. A number with the same order could replace the key. Removing the lineage from clipped routes would leave
those clients with the order of generations.

**Test:** `TestClippedRouteOfARecoveredShardHasNoForeignKey` in `internal/security`.
