# A load job keeps the deleted keys of other tenants in its shards

State: fixed

**Found by:** a model tester of the guards.

**How it showed:** One tenant created a job of 30 days. A key that another tenant of the same shard deleted stayed in the tables of all five nodes.

**Cause:** A shard has one threshold for its point deletes, and a job, unlike a hold, split no shard.

**Fix:** The directory's leader splits the shards at a job's bounds once its as-of time is as old as that of a hold which gets its own shards. Filtering by the jobs'
spans under one threshold would make loads trust deletes that are gone.

**Test:** `TestLoadJobKeepsNoDeletedKeyOfItsNeighbor` in `internal/simulation`.

**Cost:** Two shards for each such job, which merge by size after it. Not measured.
