# The key of a row that a point delete removed stays a bound

State: fixed

**Found by:** a model tester of deletions.

**How it showed:** A shard began at a row's key. After a point delete of the row, 17 files had the key past the erasure deadline.

**Cause:** Only range deletes marked a bound.

**Fix:** Point deletes follow [one rule](../purged-bounds.md#which-bounds-go) too.

**Test:** `TestDeletedBoundLeavesEveryFile/point_delete` in `internal/simulation`.

**Cost:** A prefix test for each delete, and for a marked shard one read and one log entry in each history. Not measured.
