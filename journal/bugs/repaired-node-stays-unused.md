# The backup stayed stopped for a minute after one node could write again

State: open

**Found by:** a model tester of the backups' uploads. Release 0.11.0 has it too.

**How it showed:** The repository refused the change files of all five nodes for 45 s, and accepted their probes. Then it accepted those of one follower.
The cluster was lost 36 s later, and the restore lacked all writes of 81 s, in 2 of 2 runs.

**Cause:** Each node kept its failure for a minute, and answered its peers' probes with it. So no node was restricted, no follower wrote, and the repaired node made no attempt
that could disprove its failure. Followers also left a span that was over 40 s behind to its leader.

**Test:** `TestBackupResumesWhenOneFollowerCanWriteAgain` in `internal/simulation`.
