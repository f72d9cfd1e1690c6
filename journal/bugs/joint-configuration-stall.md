# A shard stayed in the joint configuration of a finished move, and recover did not help

State: fixed

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** All voters lost power as a move ended. Two disks and the replaced node did not return, and the three survivors never
elected a leader. Three crashed processes had the same effect.

**Cause:** No survivor had stored the commit of the move's end, and they are no quorum of the old half.

**Fix:** A later descriptor in the node's copy of the directory that lacks the outgoing voter proves the commit. A replica without a leader
then elects by the new half, as it did once the outgoing voter answered that it was erased. The descriptor must have the replica's own lineage
and epoch, because a recovery can give up the end. The exhaustive check has this step (`early-voters`), and loses a write if the end is not committed.

**What is left:** If the voters stop before the directory records the end, nothing proves it. Three of the five old voters are then gone, which is
a quorum that can have committed writes by itself, so the shard waits for one of them. Letting `recover` give up such a quorum was not attempted.

**Test:** `TestThreeNewVotersServeAfterAMoveWhoseEndTheDirectoryRecorded` and `TestRecoverEndsAMoveWhoseEndTheDirectoryRecorded` in
`internal/simulation` failed on 10 of 10 seeds without the fix. `TestRecoverEndsAMoveThatOnlyLostDisksKnewToBeFinished` is expected to fail.

**Cost:** None.

**Since a recovery [founds a successor](../recovery-successors.md).** The plan counts the survivors' newest log as committed, with the end of the move in it.
`TestRecoverEndsAMoveThatOnlyLostDisksKnewToBeFinished` passes. If no survivor has logged the end, the old voters have lost their majority, and `recover` refuses.
