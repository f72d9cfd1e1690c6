# Nodes that `recover` excludes keep serving while they are partitioned

State: partly fixed

- Group: Lost data and wrong answers
- Trigger: `recover` runs with an old copy of a disk, while the missing nodes still serve behind a partition and write no backup
- Effect: They accept writes until they see the recovery in the backups, and the recovered cluster never gets those writes
- Workaround: Stop the missing nodes before `recover`

**Found by** a model review, and reproduced in a store test. A shard split, and a move gave the child a quorum on three nodes. Those were partitioned from the other three,
which returned to disks from before the split, and were recovered. The child kept acknowledging writes. They were reported and discarded when its nodes saw the recovered descriptor.

**Why no fix exists without a witness.** Compare that run with one in which the other three nodes are merely down. The partitioned nodes receive the same messages in both. In the second
they are a quorum of their shard with two failed voters, and must serve. So they do in the first. A lease from the directory would end that only by stopping every shard while the directory is
down, and would make safety depend on clocks. The recovering nodes cannot wait for the others either: to proceed without them is the purpose of `recover`.

It takes a move that the recovered disks lack, so at least one of them is an old copy, which [`recover` already cannot tolerate](known-recover-old-disk.md).
Without a move, each quorum of the given-up history includes a recovered node, which refuses it.

**What changed.** The runbook says to stop the missing nodes first.

**Test.** `TestPartitionedChildOfAGivenUpSplitAcknowledgesNoWrite` in `internal/store` is expected to fail, and checks the report.

**Since a recovery [founds a successor](../recovery-successors.md).** The partitioned nodes are another cluster, and nothing of theirs reaches the successor. A client that has seen
the successor never returns to them, and a node stops at its next start if its `--join` shows it the successor. Until then they still serve, and their writes are no longer reported.

## The repository as a witness

The two runs above differ if both sides reach a backup repository. Both fixes that this allows are built:

- After the freeze, `recover` watches the repository, and refuses if its highest timestamp advances. Only a quorum outside the frozen nodes can cause that. It skips the wait if no node
  is missing and the repository is not ahead of the disks. The second condition covers old disks that do not know the missing nodes.
- Each node reads the ledger's head every 8 s, and the ledger if that is ahead of its directory. If a successor of its cluster has taken over, the node freezes. An exit was rejected, because the node would serve
  again after each restart. A restore's take-over has no such effect. `recover` on the frozen nodes needs `--detach-backup`.

**Test.** `TestRecoveryIsRefusedWhileMissingNodesWriteToTheRepository`, `TestExcludedNodesFreezeOnceTheySeeTheSuccessorInTheRepository` and `TestTakeOverOfARestoreFreezesNoNode` in `internal/simulation`.
On six processes, `recover` was refused while the three missing nodes ran. It succeeded while they were paused, and they refused a put 20 s after they resumed.

**Cost.** Such a recovery is frozen for 14 s more. Each node of a cluster with a repository makes one small read every 8 s.

**What remains.** The missing nodes acknowledge writes that the successor never gets in two cases:

- They reach no repository, or there is none. The argument above applies unchanged.
- They wrote nothing to it during the 14 s, as when they were paused or had neither a schedule nor the directory. They then serve from the take-over until their next read. A node cannot tell this interval
  from one without a recovery, unless it reads the repository before each acknowledgement or holds a lease on it. Either stops a healthy cluster whenever its repository is down, and the lease also relies on clocks.
