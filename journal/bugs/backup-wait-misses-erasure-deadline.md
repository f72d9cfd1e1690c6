# The wait for change files made an erasure late that an outage had left in time

State: partly fixed

**Found by:** a model tester of the backups' uploads. It came with the fix of [quorum-loss-leaves-backup-gap](quorum-loss-leaves-backup-gap.md), and no release has it.

**How it showed:** With `--history 60s --erasure-deadline 100s` the repository failed, a purge committed 50 s later, and two of three nodes were paused for 50 s.
The shard served again 47 s before the purge's deadline, but `get --at` returned the value until 114 s after the purge, in 4 of 4 runs.

**Cause:** `getMaxBackupWait` considered only the deadline of a version that was deleted at the end of the change files. If that was lost, it waited the full minute,
which passed the later deadlines of the versions that were deleted between that end and the outage.

**Fix:** Each replica remembers the shard's last timestamp from before the oldest deadline was lost. The full wait applies only if the deadline of that timestamp is lost too.
Otherwise some deadline may be imminent, and the wait is 2 s. The rule compares applied timestamps, so a new process also tells those before the outage from those after it.

An estimate from the GC threshold alone was not built. It is off by one GC step, so it would shorten the wait after any outage that ends up to 30 minutes after the deadline.

**Remainder:** A purge that commits during the full wait, which follows an outage beyond the deadline, is not remembered. If the repository still fails and a second outage ends within a minute of that purge's deadline,
the rest of the wait makes it late by under a minute. Shortening the wait after every second outage would bring the gap back for a quorum that returns only briefly; a fix needs the range of timestamps between each pair of outages.

**Test:** `TestErasureMeetsItsDeadlineAfterARepositoryFaultAndAnOutage` in `internal/simulation`; its quorum loss and pause fail without the fix.
`TestErasureMeetsItsDeadlineAfterARepositoryFaultAndTwoOutages` is the expected failure of the remainder.

**Cost:** If an outage ends between the deadlines of the first and the last change that no file has, the change files get only 2 s, and may have a gap. With a working repository, those deadlines are one round (8 s) apart.
