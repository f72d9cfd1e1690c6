# A node that missed a split and returns with a nearly full disk does not apply the purge that would free it

State: fixed

A model tester of replication and storage stopped one node of five with one unflushed row, split its shard, and started it with between an eighth and a quarter of its reserve free.
Every row of the shard was then purged. After 70 s, with `--history 2s` and `--erasure-deadline 40s`, the node was still catching up and kept the 57 MiB of purged rows.
Two shards were under-replicated, an unrelated shard on the node refused puts, and the receipt was overdue. A restart did not help; 4 MiB more free space did. No answer was wrong.

**Cause.** The guard in `Replica.Split` counts only live replicas. `Tree.Split` must flush the write buffer at the GC threshold of the split's entry, and `reservingFile.WriteAt` refuses every
table write below a quarter of the reserve. `finishApply` retries `ErrSplitNeedsSpace` without limit, so the later entries with the purge and the GC threshold never apply.
The child's snapshot overlaps the unsplit parent.

**Fix.** Every flush, including that of a split or a merge, may use the [reservation](../disk-allocator.md) of the write buffers.

**Test.** `TestPurgeFreesTheFullDiskOfANodeThatMissedASplit`, in which another program takes the last byte.
