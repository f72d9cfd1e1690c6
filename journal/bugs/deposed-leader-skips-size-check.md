# A purge with several preconditions passes the size limit on a deposed leader's rows

State: fixed

**Found by:** a model tester of the siblings of known bugs.

**How it showed:** A node had lost the purged shard's leadership, and still led the shard of the first precondition. A purge of 100 kB committed under
a limit of 20 KiB.

**Cause:** The check on an unconfirmed leader is sound only if the purge commits on that shard. It excluded `precondition` but not `preconditions`,
which also moves the home key.

**Fix:** It excludes both.

**Test:** `TestPurgeWithAnotherHomeShardIsNotMeasuredByAnUnconfirmedLeader` in `internal/simulation`.

**Cost:** Such purges take the confirmed check, like those with one precondition.
