# Cut links keep the source of a merge, and its rows past the erasure deadline

State: fixed

**Found by:** a model tester of the fixes for merges. No release had it.

**How it showed:** A node with a replica of the source was cut off from two of the target's three voters. After the merge, a purge of the source's keys was
not erased in over twice its deadline: "files on node 4 have not been rewritten yet".

**Cause:** Such a node [keeps the source](lost-log-after-merge.md) until a quorum of the target confirms a checkpoint, and asked each voter only directly.

**Fix:** After a failed call it asks through a random node of either shard, with the new field `VoterRequest.relayed_node_id`. A node that is cut off
from all voters of the target and of the directory still kept its source for the 10 s of a simulated run; the cause was not traced.

**Test:** `TestMergedSourceIsErasedBehindCutLinks` in `internal/simulation`.

**Cost:** One more call for each voter that does not answer; not measured.
