# A catalog of a given-up history refused a voter of the recovered shard

State: fixed

**Found by** a model review, and reproduced in a store test. After a `recover`, a voter lost its manifest. Its copy of the directory had a descriptor from
a move that the recovery had given up. The node refused every snapshot as one of a removed replica, for as long as it had that descriptor.

**Cause.** `ObserveDescriptor` compared lineages before it trusted a removal. `checkSnapshot`, `startChildren` and the answer `KindErased` did not.

**Fix.** A recorded descriptor proves a removal only if its lineage is that of the snapshot or the child, or replaces it. It yields `KindErased` only
for a sender of its own epoch, or of none. The manifest's record still counts in every history, and
[that voter is replaced](given-up-move-erased-voter.md).

By reading, `startChildren` was exposed only if two directories had assigned one shard ID, since a child's record extends the lineage of its split.

**Test.** `TestRecordedRemovalCountsOnlyInItsHistory` in `internal/store`. It fails without the comparison in `checkSnapshot`, and also without the one that follows
an installation, which had no test.

**Cost.** None.
