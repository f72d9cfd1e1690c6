# The short `promotion` scenario failed by chance

State: fixed

**Found by:** CI, on a machine with syncs of over 100 ms. The product was not at fault.

**How it showed:** `many_shards_applied_range_deletes is 527, expected <= 0`. A node's log showed a stalled disk, which hands over leaderships, before the backlog.

**Cause:** The scenario holds the followers' apply, and gives up a setup if a leadership moves, which ends the hold. It checked the hold first and measured the backlog afterwards,
so a hold that ended in between counted as a failure.

Forcing that move showed a second flaw. The scenario waited until each follower had written 99% of the leader's log bytes. Batches are padded, so a follower with fewer batches never got there.

**Fix:** The hold is checked after the measurement. The wait compares the last index of each shard's log, which `ReplicaStatus` now reports. No limit, workload or seed changed.

**Test:** `TestShortScenarios/promotion`, patched to give the old leader the last shard and to delay syncs by up to 5 ms.
Of 20 such runs before the fix, 6 failed like CI and 3 in the wait. After it, none of 96 such setups failed either way: 95 were seen as interrupted, and one was measured.

**Cost:** One field in `ReplicaStatus`.
