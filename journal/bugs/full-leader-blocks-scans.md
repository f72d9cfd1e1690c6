# A nearly full leader keeps its shards and blocks latest scans that another leader could serve

State: fixed

**Found by:** a model tester of the last fixes. It is a regression of [the fix that keeps a leader's space for its next start](full-leader-cannot-restart.md).

**How it showed:** A leader was below a sixteenth of its reserve, two followers were between a sixteenth and an eighth, and two had space. Every latest scan of
several shards timed out; gets worked. `c2d327b` served the scans.

**Cause:** The leader logged no entry for a read, and handed over only to a quorum that accepted writes. Followers accepted entries down to a sixteenth, but reported
only whether they were below an eighth.

**Fix:** The leader logs a read's entry within its [log budget](full-leader-cannot-restart.md). Followers report whether they have such a budget, and whether
it is spent, and the leader hands over to a quorum that can log more than itself.

**Test:** `TestFullLeaderHandsOverForAReadThatOthersCanServe` in `internal/store`. The reproduction on five processes passes.

**Cost:** That of the budget.
