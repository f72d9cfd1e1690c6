# Nodes kept the directory's records that a recovery had given up

State: fixed

**Found by** a model tester who followed a code review's suspicion. After `recover` had given up a role's assignment, a running node kept
serving that user, and `role wait` and `role unassign` succeeded. The same held for holds and settings. Given-up node and shard IDs were
assigned again, so a returning replica could join another shard with its ID.

**Cause.** The change feed sends only records above a node's sequence, and a record that was rolled back never is. The counters of IDs
were rolled back with the rest.

**Fix.** The cluster record stores the directory shard's [epoch](recover-replica-diverges.md).

- A node with records of an earlier epoch fetches all of them again, and replaces its copy at once. Until then, its reads of settings wait.
- The first write of an epoch skips 10,000 node IDs and 1,000,000 shard IDs. A node whose registration was given up is registered by its next report.
- The directory's leader writes the GC policy again, because shards ignore an older version than the given-up one.
- The record of a shard whose split was given up leaves every catalog.

Rewriting every record after a recovery was rejected: it cannot remove one that exists only in the given-up history.

A node that has seen its own removal keeps refusing users until it restarts, and one that has seen its disk declared destroyed stays stopped.

**Tests.** `internal/directory/recovery_test.go`.

**Cost.** New fields in the directory's records and messages, and gaps in the IDs after each recovery of the directory. Not measured.
