# Rewrites that could not fit kept a full disk full

State: fixed

**Found by:** a model tester of the fixes to tables and size estimates.

**How it showed:** Five shards each had 38 MB of random rows and 60 values of 4 MiB that were nearly all zeros. Those values were overwritten, the disks fell below their reserve,
and 103 MiB of a sixth shard were purged. Two minutes later puts still failed with `DISK_FULL`, while a node wrote 245 MiB every 10 s. No answer was wrong.

**Cause:** Two faults. `261267e` estimated each output at 5 MB instead of 38 MB, because it counted garbage in raw bytes. And a rewrite that failed with `ENOSPC` was planned again
after one sweep, at the highest priority, so such rewrites took the compaction slots and the free space from the one that would fit.

**Fix:** [That commit is undone](point-delete-reclamation.md). The tester's case then accepted a put 21 s after the purge, on five nodes. The second fault is older, and any low estimate
triggers it: with point deletes of many small rows in place of the overwrites, the node still wrote 245 MiB every 10 s, and refused puts for 90 s. A failed rewrite now records how long its output had become. That is
a lower bound of the true length, whoever took the space, so the same tables are chosen again only once that much is free. That case now accepts a put after 20 s, on one node.

**Rejected, on paper:** A longer delay after `ENOSPC`. With enough shards or free space the attempts still fill the slots, and a rewrite that only lost a race for space waits too.

**Tests:** `TestOverwritesOfCompressibleRowsCauseNoRewritesThatCannotFit` in `internal/store`, and `TestRewriteThatDidNotFitIsRepeatedOnlyWithMoreSpace` in `internal/lsm`.

**Cost:** The bound is kept in memory, for one set of tables and GC threshold. Each checkpoint, compaction or restart of the shard permits one more failed attempt.
