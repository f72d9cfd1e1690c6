# A node that cannot reach the directory enforces old roles without a time limit

State: fixed

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** A minute after a revocation was stored, a separated node still served the user's historical read. The revocation itself
fails while any node is silent, so one dead node keeps every revocation from succeeding.

**Cause:** Roles are cached without a lease, and a revocation needs the answer of every node.

**Fix:** [Every shard logs the version of the roles](../revocation.md#shards-log-the-version). A lease would have bounded the time, but would have made
every request depend on the directory and on clocks.

**Test:** `TestRevokedUserIsRefusedByANodeThatCannotReachTheDirectory` in `internal/simulation`.
