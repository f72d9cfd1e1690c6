# Nodes that `recover` excludes keep serving while they are partitioned

State: open

**Found by** a model review, and reproduced in a store test. A shard split, and a move gave the child a quorum on three nodes. Those were partitioned from the other three,
which returned to disks from before the split, and were recovered. The child kept acknowledging writes. They were reported and discarded when its nodes saw the recovered descriptor.

**Why no fix exists.** Compare that run with one in which the other three nodes are merely down. The partitioned nodes receive the same messages in both. In the second
they are a quorum of their shard with two failed voters, and must serve. So they do in the first. A lease from the directory would end that only by stopping every shard while the directory is
down, and would make safety depend on clocks. The recovering nodes cannot wait for the others either: to proceed without them is the purpose of `recover`.

It takes a move that the recovered disks lack, so at least one of them is an old copy, which [`recover` already cannot tolerate](known-recover-old-disk.md).
Without a move, each quorum of the given-up history includes a recovered node, which refuses it.

**What changed.** The runbook says to stop the missing nodes first.

**Test.** `TestPartitionedChildOfAGivenUpSplitAcknowledgesNoWrite` in `internal/store` is expected to fail, and checks the report.

**Since a recovery [founds a successor](../recovery-successors.md).** The partitioned nodes are another cluster, and nothing of theirs reaches the successor. A client that has seen
the successor never returns to them, and a node stops at its next start if its `--join` shows it the successor. Until then they still serve, and their writes are no longer reported.

## Second reading

Model-labelled, by reading only. **The argument holds only if the partitioned nodes have no repository, or cannot reach it.** Otherwise the two runs differ. Under a schedule their change files keep arriving,
and the successor's take-over is in the ledger. `recover` reads the repository, but does not watch it for a running writer as `backup restore --take-over` does. Two fixes are left to try:

- `recover` refuses while the change files of a missing node advance.
- Each node reads the ledger's writer in its round of uploads, and stops serving if that is a successor of its cluster. A restore's take-over must not have that effect.

Neither saves a write between the take-over and the next round, or helps if the partition includes the repository.
