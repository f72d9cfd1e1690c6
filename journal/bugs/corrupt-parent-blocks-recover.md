# A shard whose three replicas found corruption after a split stays unavailable while its child serves

State: fixed

**Found by:** a model tester of the fix for [corruption that a restart forgot](restart-forgets-corruption.md). The bug is older than that fix.

**How it showed:** Two nodes were down during a split. On each of the other three, a read found a corrupt block in the parent's span. `recover` said that no shard waits, also after a restart and after
`accept-data-loss`, although the two held the rows up to the split. It takes three damaged disks.

**Cause:** The healthy peers have only a snapshot from before the split, which the three refuse because it overlaps their running child. The peers cannot learn the split, because the parent has no leader,
and a recovery needs the three replicas first. This is the open part of [a child that blocks its parent](corrupt-child-blocks-recover.md), reached without a missing file or a restart.

**What was tried:** The fix for a corrupt child does not apply: the test repeats the runbook's steps with it, and the parent gets no leader. No other fix was built. Two were considered:

- Discarding the child for that snapshot erases the quorum of a shard that serves, with its writes since the split.
- Installing only the parent's part of the snapshot keeps them, and with the kept logs would lose nothing. The replica would then have to apply the entries before the split to half of their span, and the split itself without
  creating the child. Its state at one index would differ from that of its peers, which snapshots and `verify` do not allow for.

**Test:** `TestServingChildLetsItsCorruptParentRecover` in `internal/store` is expected to fail.

**Since a recovery [founds a successor](../recovery-successors.md).** There is a third way: the plan appends a split without a child to the parent's old log, so all its
replicas agree at each index. The child keeps its writes, and the test passes.
