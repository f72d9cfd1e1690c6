# A shard stays in the joint configuration of a finished move, and recover does not help

State: open

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** All voters lost power as a move ended. Two disks and the replaced node did not return, and the three survivors never
elected a leader.

**Cause:** No survivor had stored the commit of the move's end, and they are no quorum of the old half.

**What is left:** No fix was attempted. A descriptor in the directory without the outgoing voter would prove the commit. If nothing recorded
it, three old voters are gone, and waiting is correct.

**Test:** `TestRecoverEndsAMoveThatOnlyLostDisksKnewToBeFinished` in `internal/simulation`.
