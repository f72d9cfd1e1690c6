# A long move delays the erasure of two shards

State: fixed

**Found by:** a model review of purged bounds, and reproduced in the simulation.

**How it showed:** A learner got no snapshot. A row that began with its shard's start key was deleted, while another such row remained. The deletion was not erased by its deadline.

**Cause:** The balancer skipped a moving shard, so its leader never found the remaining row. The mark holds the watermark of that shard and the previous one.

**Fix:** The leader of a moving shard examines its mark too. A bound that must go still waits for the move, as its merge needs every replica.

**Test:** `TestUnfinishedMoveDoesNotDelayErasureBesideAKeptBound` in `internal/simulation`.

**Cost:** None.
