# A node that cannot reach the directory enforces old roles without a time limit

State: open

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** A minute after a revocation was stored, a separated node still served the user's historical read. The revocation itself
fails while any node is silent, so one dead node keeps every revocation from succeeding.

**Cause:** Roles are cached without a lease, and a revocation needs the answer of every node.

**What is left:** No fix was attempted. A lease would bound the time, but would make every request depend on the directory and on clocks.

**Test:** `TestRevokedUserIsRefusedByANodeThatCannotReachTheDirectory` in `internal/simulation`.
