# A merge moves the rows of a shard into one with fewer voters

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** A cluster of release 0.5.0 was upgraded while it grew, so its shards kept different voter counts. `shard merge` joined one of five voters with its
left neighbor of two or four. The rows then no longer survived two failures.

**Cause:** The target keeps its replicas, and nothing compares the voter counts.

**Fix:** The target refuses a source with more voters. The exception is the merge that removes a purged bound, whose source has first split its rows off:
no shard can gain a voter, so that purge would never be erased. That merge [copies no row](bound-merge-lowers-voter-count.md).

**Test:** `TestMergeKeepsTheVoterCountOfItsSource` in `internal/simulation`.

**Cost:** Such shards stay apart.
