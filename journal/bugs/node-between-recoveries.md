# A receipt said `erased` while a running node that had joined between two recoveries held the rows

State: fixed

**Found by** a model tester of disks and recoveries, on real processes. A node joined after a recovery of the directory and received a child's replica.
A second recovery, with a disk from before the first, gave that up. The node returned and kept the rows, `purge wait` succeeded, and `status` neither listed it nor warned.

**Cause.** Both recoveries added 10,000 to the next node ID, and the service restored only registrations below that ID. The tests of the fix showed two more faults:

- If the first recovery had the higher epoch, the service refused the node's reports before it registered the node or read its watermarks.
- The second history gave the node's ID to the next node that joined.

**Fix.** The service restores any unknown node's registration, and moves the next node ID past it. It records a regression also from a report that it refuses for its epoch.
A recovery skips 10,000 node IDs, plus 101 times its epoch modulo 1,000,003. A restored record cannot count as the replacement of a destroyed disk, because its ID does not show when it joined.

The child itself [stays until the operator acts](recovery-conflict-unresolved.md). Erasure now waits for it, and `status` warns.

**Tests.** `TestErasureIsRevokedByANodeThatJoinedBetweenTwoRecoveries` and `TestTwoRecoveriesAssignDifferentNodeIDs` in `internal/directory`.

**Cost.** Node IDs have six or seven digits after most recoveries of the directory. The 32 bits last for over 4,000 of its epochs.
