# After a recovery that leaves one shard without a copy, the successor records a new loss

State: fixed

**Found by:** a model tester of the operator's tools, in a random run.

**How it showed:** Three nodes started on old disks. Two shards had merged since, and only those nodes had a third. After `recover`, two nodes logged
`the log has records of a replica that the manifest lacks`, and no shard served until a second `recover`.

**Cause:** If a shard had no copy, its nodes kept the loss record and the log segments that were set aside. The next start restored from them each log
that the record did not list as complete, and so the log of the merged shard, which the plan had discarded. That counted as a new loss of every shard.
The segments also kept the intact shards' values for ever, and any later loss could restore other logs of the predecessor from them. No wrong answer was shown.

**Fix:** A node that joins a successor always removes those segments. It has already copied each log that the plan keeps, including that of the shard without a copy,
which a second `recover` can still revive if its table returns.

**Test:** `TestSuccessorWithALostShardRestoresNoDiscardedLog`, `TestLogsThatAreSetAsideBesideALostShardKeepNoPurgedValue` and
`TestLostShardKeepsItsLogUntilItsTableReturns` in `internal/simulation`.

**Cost:** The shard without a copy loses the entries that follow an absent or damaged segment and continue no checkpoint, as the other shards do.
A node that an earlier release has recovered keeps its segments until the next `recover`. No format changes.
