# Every change of the directory's leader restarts the repair delay

State: open

**Found by:** a model tester of the operator's interfaces.

**How it showed:** While the directory's leader changed more often than `--repair-delay`, a dead node was not replaced.

**Cause:** A new leader takes its own start as each node's last report. The periods of degraded and restarting nodes are lost in the same
way.

**What is left:** No fix was attempted. The node's record could store since when it has been unreachable.

**Test:** `TestDeadNodeIsRepairedWhileTheDirectorysLeaderChanges` in `internal/directory`.
