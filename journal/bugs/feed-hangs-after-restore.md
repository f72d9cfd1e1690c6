# An open feed stays silent after a restore at the same addresses

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** All nodes were replaced by empty ones, and a backup was restored. The open feeds of the command, Python and TypeScript had neither
an event nor an error 75 s later.

**Cause:** A restored cluster is no successor, so its refusal of the old cluster ID is a retryable `UNAVAILABLE`. Once a feed has resolved a
timestamp, its retries have no limit.

**Fix:** In each client, a feed ends with the error for a replaced cluster once only other clusters have answered for the client's timeout. Any answer
of its own cluster restarts that time, so one reused address ends no feed. The error is safe if it is wrong: the consumer scans again. The waits for
an erasure still retry that refusal until their own timeout.

**Test:** `TestFeedEndsOnceARestoredClusterHasEveryAddress` in `client`, `test_feed_ends_once_only_another_cluster_answers` in Python, and
`feed-failures.test.ts`.

**Cost:** None.
