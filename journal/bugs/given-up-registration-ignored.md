# Erasure ignored a stopped node whose registration a recovery had given up

State: fixed

**Found by** a model review, and reproduced in a test of whole nodes in virtual time. A sixth node joined, received a replica and stopped. A `recover` of the
directory from older disks gave up its record. The erasure watermark then passed a value that its disk still held, and repair could not see the node.

**Cause.** Only the node's own report restored its registration.

**Fix.** The service also registers each unknown node that shares a shard with a reporting node, or that was not erased in the reporting node's copy of the
given-up records. No erasure epoch ends during that write. The record has no address until the node reports. Erasure waits for it, like for any stopped
node, until it returns or is declared destroyed.

**What is left.** No running node may know of it: every disk that answers is from before it joined. The running nodes then have the same bytes as in a run in which it never
joined, and there erasure must proceed, so no fix exists. A node that restarts between its reload of the records and its next report also forgets the given-up copy.
Once the stopped node returns, its first report registers it, its next one is a regression, and receipts say so. That was at first untrue of
[a node that had joined between two recoveries](node-between-recoveries.md).

**Tests.** `TestErasureWaitsForAStoppedNodeWhoseRegistrationWasGivenUp` and `TestStoppedVoterWhoseRegistrationWasGivenUpIsRegisteredAgain` in `internal/directory`.
`TestErasureWaitsForANodeThatNoRunningNodeKnows` is expected to fail. `GetRoutes` omits a node without an address, which
`TestReplicaOnANodeWithoutAnAddressIsSkipped` covers for the Go client. The Python and Node.js clients use only their configured endpoints.

**Cost.** One field in the report. After such a recovery, erasure can wait for a node that the operator had removed in the given-up history, until `node declare-destroyed` is repeated.

**Since a recovery [founds a successor](../recovery-successors.md).** The argument assumed that erasure must proceed by itself. It now waits for `recover finish`, which attests that
all other disks are wiped, whether or not a member knows of them. `TestErasureWaitsForANodeThatNoRunningNodeKnows` passes, and registrations are no longer restored.
