# A paused node marked purges undone after the revocation had succeeded

State: fixed

**Found by:** a model tester of the access checks.

**How it showed:** A node was paused with calls of `MarkPurgeUndone` in progress. When it resumed after `role revoke`, further receipts became `undone`.

**Cause:** Marks are rows of a system shard. Those shards log no version of the roles, so nothing ordered a mark against a revocation.

**Fix:** Each revocation writes the row `purge-undo-fence` before it succeeds. A call reads that row, then the current roles, and writes its mark with the row's timestamp as a precondition.
A live restore does the same. The directory's check of the roles does not suffice, because the receipts split off it.

**Test:** `TestRevocationRefusesDelayedUndoMark` in `internal/simulation`.

**Cost:** From cluster version 4, a revocation also needs a quorum of the system shard with the marks. A mark reads that row and the roles; not measured.
