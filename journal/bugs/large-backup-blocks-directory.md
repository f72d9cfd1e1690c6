# A base of 100,000 shards made the directory unavailable

State: fixed

**Found by:** [a run of 960 nodes](../fleet-of-0.14.0.md).

**How it showed:** After `backup create`, each leader of the directory spent all of its loop's time in the backup's dispatcher, and was replaced. Even `backup detach` timed out.

**Cause:** After each response, the dispatcher compared up to 15,000 queued requests with 3,840 active ones.

**Fix:** A pass indexes the busy shards once, and a long pass is followed by a rest.

**Test:** `TestDispatcherOfALargeClusterVisitsEachRequestFewTimes` in `internal/backup`.

**Cost:** None below 1,024 requests per pass.
