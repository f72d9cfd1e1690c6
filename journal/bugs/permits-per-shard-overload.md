# A tenant with many shards makes other tenants' exports fail

State: fixed

**Found by:** a model tester of the last fixes. `128b67c` has it too, and worse.

**How it showed:** A tenant with only `read` sent `ScanVersions` from 2,500 callers to its 60 shards, with five nodes and the load on three
busy cores. Another tenant's `export --versions` failed in all three runs, and its `usage` in one. Its puts and purges took 3 to 16 s. With
all calls on one shard, each took at most 0.5 s. No answer was wrong, and no node exited.

**Cause:** [Permits per shard](permit-starvation.md) undid part of the [fix for abandoned version scans](version-scan-backlog.md).
Both semaphores have the scope in their key, so only their bytes limit a user's running calls. A user with n shards runs 4n version scans
on a node, which has room for 32.

**Fix:** A user gets only as many of a node's version scans as remain free, so at most 16. `TestOneUserLeavesVersionScansForOthers` covers that.
The load above was not repeated.

**Second fix:** The receiving node still ran, and retried, 4n calls of that user. It now runs at most 16 of a user's calls of each method that builds pages.
That permit is acquired last, and not by a call whose shards lack a live quorum.

**Test:** `TestUserWithManyShardsLeavesVersionScansForOthers` in `internal/server/guard` shows the bound, not the delays.
