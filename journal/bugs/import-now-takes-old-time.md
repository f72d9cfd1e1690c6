# With a paused leader, an import took the shard's last write as the present

State: fixed

**Found by:** a model tester of the clients and the import.

**How it showed:** `import --exported-at now` kept a key's earlier value, because its as-of time equalled that put's commit. On a shard that had been idle for
70 s, it gave its rows that age, and a policy of 60 s removed them.

**Cause:** The importer and load jobs take a default cutoff as the present, and [a silent leader lowered it](silent-leader-purge-misses-import.md). On a shard
that is ahead of the clocks, the cutoff equalled the last commit even without a fault.

**Fix:** The wait before a cutoff is lowered is now a twelfth of its timeout, instead of 20 ms. These callers have long timeouts, so a silent leader is replaced
first. A cutoff that follows a shard's log is 1 ns above it; two tests of its exact value expect that now.

**Test:** The case `long timeout` of `TestCutoffOfAShardWithASilentLeaderIsCurrent`, and `TestCutoffWithinTheClockOffsetNeedsNoCommit`. Both reproductions kept
all rows.

**Cost:** With a raised `--cutoff-timeout`, a purge also waits longer for a silent leader. The reproduction's as-of time was 0.13 s after the command's start.
