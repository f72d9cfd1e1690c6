# An undo marked purges that its holds did not keep, and its rerun exited with 0 without their rows

State: fixed

**Found by:** a model tester of the backups.

**How it showed:** A policy had purged two shards, and an export kept the older purges of the first readable. `purge undo POLICY_ID` promised 76 rows and marked all purges.
The export ended during the load. The undo failed, and its rerun loaded 5 rows and exited with 0, in three of three runs. 0.11.0 does the same.

**Cause:** The undo had one hold of its purges' hull. If a shard of the hull had passed the oldest purge, that hold began at the highest GC threshold, and older
purges stayed in the target if they were readable at that moment. The rerun dropped the unreadable ones although they were `undone`, and printed nothing about them with `--yes`.

**Fix:** Before the first mark, the purges that precede the hull's hold get further holds. The undo tries one for the hull of their distinct spans, and bisects those
while a GC threshold refuses it. A purge whose own span is refused is not marked. One hold for each purge was rejected by reading: a policy can have 1,000.
The command lists the purges that it omits. If one is `undone`, it loads the rest and exits with 2.

**Test:** `TestUndoOfAPolicyHoldsEveryPurgeThatItMarks` in `internal/cli`. On real processes, all 76 rows return.

**Cost:** None if one hold covers all purges. Otherwise at most one more hold for each distinct span of the older purges; the reproduction has two holds for three purges.
If the quota of holds refuses one, the undo marks nothing. The rerun of a completed undo also exits with 2 once one of its purges has left the history,
because no receipt records that its rows were loaded.
