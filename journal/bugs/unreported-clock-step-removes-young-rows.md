# A policy removes rows early if they were written during a step backwards that the directory never learned of

State: open

**Found by:** a model developer, while modelling the [elapsed time](../clock-history.md). It is shown only in the simulation. Release 0.10.0 has it too.

**How it showed:** The three voters of a shard were cut off from the directory, and most of their clocks were 5 minutes behind. After a minute, they took a row
under a policy of a minute. They then restarted with right clocks, and the row was removed before it was due.

**Cause:** Only the memory of those processes knew that their timestamps were low. The row goes early by as much as its timestamp was behind.
By the code, so does a backup file, and a row that a shard takes just after a suspension of most of its voters, until their references have caught up.

**Fix:** None was built. A copy on the node's disk would not suffice, because another node may lead the shard before that one returns. Timestamps that keep
their rate until the step is stored would let one fast monotonic clock stamp ahead, and would not cover a node that starts without the directory.
A complete fix stores the offsets in the shard's log, with its rows.

**Test:** The expected failure `TestUnreportedStepBackwardsRemovesNoYoungRow` in `internal/simulation`. `TestReportedStepBackwardsRemovesNoYoungRow` is its control.

**Cost:** None.
