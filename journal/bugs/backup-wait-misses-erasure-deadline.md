# The wait for change files made an erasure late that an outage had left in time

State: open

**Found by:** a model tester of the backups' uploads. It came with the fix of [quorum-loss-leaves-backup-gap](quorum-loss-leaves-backup-gap.md), and no release has it.

**How it showed:** With `--history 60s --erasure-deadline 100s` the repository failed, a purge committed 50 s later, and two of three nodes were paused for 50 s.
The shard served again 47 s before the purge's deadline, but `get --at` returned the value until 114 s after the purge, in 4 of 4 runs.

**Cause:** `getMaxBackupWait` considered only the deadline of a version that was deleted at the end of the change files. If that was lost, it waited the full minute,
which passed the later deadlines of the versions that were deleted between that end and the outage.

**Test:** `TestErasureMeetsItsDeadlineAfterARepositoryFaultAndAnOutage` in `internal/simulation`.
