# The backup stayed stopped for a minute after one node could write again

State: fixed

**Found by:** a model tester of the backups' uploads. Release 0.11.0 has it too.

**How it showed:** The repository refused the change files of all five nodes for 45 s, and accepted their probes. Then it accepted those of one follower.
The cluster was lost 36 s later, and the restore lacked all writes of 81 s, in 2 of 2 runs.

**Cause:** Each node kept its failure for a minute, and answered its peers' probes with it. So no node was restricted, no follower wrote, and the repaired node made no attempt
that could disprove its failure. Followers also left a span that was over 40 s behind to its leader.

**Fix:** A follower also writes the late spans while it has such a failure itself, so it repeats the attempt in each round. Followers also catch up, as far back as the history reaches.
Only a leader gives up older changes: a follower that has missed the leader's progress could otherwise skip changes that the leader can still write.

**Test:** `TestBackupResumesWhenOneFollowerCanWriteAgain` in `internal/simulation`.

**Cost:** If such a fault ends on several nodes at once, each replica may upload the same catch-up. Nothing changes without a fault, or in an outage that the probes show on all nodes.
