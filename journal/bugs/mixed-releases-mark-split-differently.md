# Replicas of two releases disagree about the mark of a bound

State: fixed

**Found by:** a model tester of the siblings of known bugs.

**How it showed:** Shards merged and split again inside a purge while one node ran 0.8.0. That node later led the new shard, and the purge was never erased.

**Cause:** Release 0.9.0 joins the fragments of a tombstone without a gate, so only its replicas marked the bound. They held the watermark, and the leader started no
merge.

**Fix:** From cluster version 4, a follower whose mark is overdue reports it, and the leader logs it. A gate for the joining would only move the disagreement to
0.9.0.

**Test:** `TestMarkOfOnlyTheFollowersRemovesABound` in `internal/simulation`.

**Cost:** One request from each follower in each report period while a mark is overdue. Not measured.
