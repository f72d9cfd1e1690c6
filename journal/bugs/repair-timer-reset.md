# Every change of the directory's leader restarts the repair delay

State: fixed

**Found by:** a model tester of the operator's interfaces.

**How it showed:** While the directory's leader changed more often than `--repair-delay`, a dead node was not replaced.

**Cause:** A new leader takes its own start as each node's last report. The periods of degraded and restarting nodes are lost in the same
way.

**Fix:** The node's record stores since when it has been unreachable, and its current period of degradations and restarts. A new leader
continues both. They are wall times, so an offset between two leaders' clocks shifts a repair by as much.

**Test:** `TestDeadNodeIsRepairedWhileTheDirectorysLeaderChanges`, `TestRestartingNodeIsReplacedWhileTheDirectorysLeaderChanges` and
`TestEndedOutageDoesNotShortenTheNextRepairDelay` in `internal/directory`.

**Cost:** Two fields in a stored record. The directory writes it at the start and the end of a fault, and eight times per repair delay while a
node stays degraded or keeps restarting.
