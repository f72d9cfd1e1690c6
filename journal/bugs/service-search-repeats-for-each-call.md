# A node without a leader hint searched for the directory's leader in each call

State: fixed

**Found by:** seed 3495 of 32,000, after the simulation's pages of records had become small. The fault predates them.

**How it showed:** A new node refused its first replicas for 40 s, because it had not confirmed its catalog. Each page took 3 s.

**Cause:** Its route of the directory shard had the term of a lost campaign and no leader, so it refused the hints of the real leader. Each call tried the voters
in order, and one of them was a destroyed node whose address the new node had taken, so that attempt always timed out.

**Fix:** While the route names no leader, a call first tries the node that answered the last one. Following the redirect instead would still cost a timeout if the first voter is the silent one.

**Test:** `TestNodeWithoutALeaderHintRemembersTheService` in `internal/directory`.

**Cost:** None.
