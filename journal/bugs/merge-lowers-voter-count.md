# A merge moves the rows of a shard into one with fewer voters

State: open

**Found by:** a model tester of the operator's tools.

**How it showed:** A cluster of release 0.5.0 was upgraded while it grew, so its shards kept different voter counts. `shard merge` joined one of five voters with its
left neighbor of two or four. The rows then no longer survived two failures.

**Cause:** The target keeps its replicas, and nothing compares the voter counts.

**Fix:** None yet. No shard can gain a voter, so the offer must be refused unless the source is empty. That refusal would keep a purge from being erased
if only this merge removes its bound.

**Test:** `TestMergeKeepsTheVoterCountOfItsSource` in `internal/simulation`, which is expected to fail.

**Cost:** None.
