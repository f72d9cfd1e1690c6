# A dead node that never held a replica delays every receipt

State: open

**Found by:** an earlier review, whose fix was partial.

**How it showed:** No file held the purged row, but the receipt was not `erased` by its deadline while a spare node was down.

**Cause:** The cluster's watermark is the minimum over all nodes, and the directory does not know which spans a silent node's files can
hold. A prepared write whose home shard has no quorum also [holds back its other shards](bug-prepared-write-delays-erasure.md). The faults of
the same review that were reported as mostly fixed were not repeated here.

**What is left:** No fix was attempted.

**Test:** `TestDeadNodeThatNeverHeldAReplicaDelaysNoErasure` in `internal/simulation`.
