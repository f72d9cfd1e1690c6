# After a brief forward step of most clocks, the default restore omits later writes

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** All clocks were 10 minutes ahead for 5 s. Of 40 rows that were written after their correction, a restore a minute later lacked 6 to 30, and exited with 0.

**Cause:** Each shard kept its own timestamp from the step, and raised it by 1 ns for each entry. Backups advanced the shards only to the wall time, so the
lowest shard's timestamp stayed the last one that covered all keys.

**Fix:** The ledger's survey advances every shard to the highest timestamp that the previous survey has found.

**Test:** `TestBackupsCoverTheWritesAfterClocksReturn` in `internal/simulation`.

**Cost:** None with right clocks. While timestamps are ahead, coverage follows up to two ledger rounds later; not measured.
