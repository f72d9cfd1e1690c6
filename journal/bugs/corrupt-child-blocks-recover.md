# A split's child kept its corrupt parent from recovering

State: fixed

A model tester of the disk fixes removed the tables on three nodes, after a split that the other two had missed. The runbook's steps left the keys unavailable, although those two held the rows.

**Cause.** The corrupt child kept its span, so its nodes refused the parent's snapshot from before the split. No peer could repair the child, and only a recovery of the parent, which needs that snapshot, removed it.

**Fix.** After a start with `accept-data-loss`, a child that was corrupt at that start gives way to such a snapshot. The manifest does not record it as removed, because a stopped peer may have the split.
Without the file the child stays, because its tables may return.

**Open.** A child that is intact blocks its corrupt parent in the same way. No fix was built. Discarding it for a lagging peer's snapshot could erase a serving shard's quorum while another peer still has the split,
so that needs a decision in `recover`, which is offered only once the parent has its replicas. The operator can export the child's rows, and start the three nodes without their manifests.
`TestIntactChildLetsItsCorruptParentRecover` is expected to fail, and checks that remedy.

**Test.** `TestAcceptedLossOfAChildLetsItsParentRecover` failed before. Five processes now serve after the first `recover` that follows the acceptance.

**Cost.** A `REMOVE` in the manifest can have the replica ID zero, which earlier releases read in the same way.

**Since a recovery [founds a successor](../recovery-successors.md).** The plan discards a corrupt child. It keeps an intact one, and makes the parent give up its keys.
`accept-data-loss` has no part in that. `TestLossOfAChildLetsItsParentRecover` and `TestIntactChildLetsItsCorruptParentRecover` pass.
