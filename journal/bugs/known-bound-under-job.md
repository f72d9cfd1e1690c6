# A neighbor's load job lets a purge be erased before its bound

State: fixed

**Found by:** a model tester of deletions.

**How it showed:** A job overlapped only the shard before a purged bound. The receipt said `erased` while 16 files had the key.

**Cause:** Shards with different holds or jobs do not merge, and no purge waited for such a merge.

**Fix:** The leader first splits both shards at the nearest bounds of holds and jobs, and the purge waits.

**Test:** `TestDeletedBoundLeavesEveryFile`, with a load job in either shard and with a released hold, in `internal/simulation`.

**Cost:** Up to two more splits. Not measured.
