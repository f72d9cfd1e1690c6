# The copy of a large kept log exceeds `--memory`, and delays the writes of other shards

State: partly fixed

- Group: Slow operations
- Trigger: A shard with a large log has no leader because three nodes lack its tables, and other shards take writes
- Effect: Their writes pause for seconds while that log is copied, and the copy takes memory outside the budgets
- Workaround: Put the files back, or recover the shard

**Found by:** a model tester of the fix that [keeps the prefix of a kept log](kept-log-truncated-for-size.md), which caused it.

**How it showed:** Three nodes started without one shard's tables, so that shard had no leader. Its log had 135 MiB, and another shard took 250 MB of puts.
With `--memory 512MiB` the nodes reached up to 719 MiB, and an import of 10 MB took 2.3 to 4.1 s instead of 0.3 s. No data was lost.

**Cause:** `Group.Rewrite` read every entry into memory, and encoded them again into a buffer that doubled as it grew. A kept log can be 1.5 times the write buffers,
or twice that after a follower lagged.

**Fix:** The rewrite reads 1 MiB at a time into a batch of the final size. The cache refers to that batch, and drops the entries once they are durable.
One copy remains, which also serves orphans and shards without a quorum. In one run of the tester's script, the peaks were 474, 419 and 397 MiB.

**What is left:** The copy is one batch, so the node's other writes wait for it: the longest import took 2.2 s. Its memory is in no budget, so a kept log
of twice the usual size can still exceed `--memory`. These designs were worked through, and none was built:

| Design | Obstacle |
|---|---|
| Truncate the log, as before | That lost the last copies of a write. |
| Copy it in parts | A record replaces all later entries of its group, so a crash between two parts would lose the rest. It needs a new record type. |
| Do not copy a large log | It pins every later segment. The disk fills, and then the snapshot that would end the wait does not fit. |

**Test:** `TestRewriteHoldsOneCopyOfTheEntries` in `internal/raftlog` failed without the fix, with 87 MiB for a log of 32 MiB.
`TestAppendDoesNotWaitForTheRewriteOfAnotherGroup` has the remainder as an expected failure.

**Cost:** Rewritten entries are read from the file when they are next needed.
