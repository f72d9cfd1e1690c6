# A policy removed rows early if they were written during a step backwards that the directory never learned of

State: fixed

**Found by:** a model developer, while modelling the [elapsed time](../clock-history.md). It is shown only in the simulation. Releases 0.10.0 and 0.11.0 have it.

**How it showed:** The three voters of a shard were cut off from the directory, and most of their clocks were 5 minutes behind. After a minute, they took a row
under a policy of a minute. They then restarted with right clocks, and the row was removed before it was due.
So was a row under a new leader that had right clocks, and was cut off from the directory while its predecessor reported a step.

**Cause:** Only the memory of those processes, or the directory, knew that the timestamps were low.

**Fix:** From cluster version 6, a leader [logs its clock's offset before such a write](../clock-history.md#writes-without-the-directory), and the shard keeps it until the directory has it.
That page lists the rejected designs, and the first attempt, which missed the second case.

**Not covered, by the code:** A backup file of that time can expire early until its shard has reached the directory again. A row can go early if it is written just after a suspension of most
of its voters, or if a merge brings it into a search that began before its offset was imported. So can a row under a leader without the directory that was down while the offset was in the shard. None of these was reproduced.

**Test:** `TestUnreportedStepBackwardsRemovesNoYoungRow` and `logged_clock_offsets_test.go` in `internal/simulation`, and `clock_offsets_test.go` in `internal/shard`.

**Cost:** A command and a field of the metadata. A shard that takes writes without the directory, as just after a start, or with a clock over 750 ms below that of the directory's leader, logs one more entry every 2 s, or every 750 ms while
timestamps stand still, and one afterwards. A healthy shard logs none. A write that a node logs before it first reaches the directory can [delay all retention](stored-offset-delays-retention.md).
