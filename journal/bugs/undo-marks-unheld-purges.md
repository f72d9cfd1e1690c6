# An undo marked purges that its holds did not keep, and its rerun exited with 0 without their rows

State: open

**Found by:** a model tester of the backups.

**How it showed:** A policy had purged two shards, and an export kept the older purges of the first readable. `purge undo POLICY_ID` promised 76 rows and marked all purges.
The export ended during the load. The undo failed, and its rerun loaded 5 rows and exited with 0, in three of three runs. 0.11.0 does the same.

**Cause:** The undo had one hold of its purges' hull. If a shard of the hull had passed the oldest purge, that hold began at the highest GC threshold, and older
purges stayed in the target if they were readable at that moment. The rerun dropped the unreadable ones although they were `undone`, and printed nothing about them with `--yes`.

**Test:** `TestUndoOfAPolicyHoldsEveryPurgeThatItMarks` in `internal/cli`.
