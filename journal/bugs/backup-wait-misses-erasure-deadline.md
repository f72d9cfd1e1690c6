# The wait for change files made an erasure late that an outage had left in time

State: fixed

**Found by:** a model tester of the backups' uploads. It came with the fix of [quorum-loss-leaves-backup-gap](quorum-loss-leaves-backup-gap.md), and no release has it.

**How it showed:** With `--history 60s --erasure-deadline 100s` the repository failed, a purge committed 50 s later, and two of three nodes were paused for 50 s.
The shard served again 47 s before the purge's deadline, but `get --at` returned the value until 114 s after the purge, in 4 of 4 runs.

**Cause:** `getMaxBackupWait` considered only the deadline of a version that was deleted at the end of the change files. If that was lost, it waited the full minute,
which passed the later deadlines of the versions that were deleted between that end and the outage.

**Fix:** Each replica remembers the ranges of timestamps between its shard's outages, from the first outage that has lost the oldest deadline. The wait ignores only a range whose last deadline is lost.
It takes a quarter of the time until the first deadline of the next range, and at least 2 s. A new process cannot know for how long the previous one had waited, so its first range has the minute before the shard's last timestamp.

The first fix remembered only the last timestamp before that outage. A purge that committed during the wait was then late if a second outage ended just before its deadline.
Shortening the wait after every second outage would bring the gap back for a quorum that returns only briefly. An estimate from the GC threshold alone is off by one GC step, which is up to 30 minutes.

The test of such a brief return showed another gap. A restarted node that had not read the change files' progress waited for a quarter of its next GC step, which is short because it omits the outage.
It then collected changes that no file had. It now measures that time from the start of the history.

A replica that starts during the wait [can still make an erasure late](new-replica-repeats-backup-wait.md).

**Test:** `TestErasureMeetsItsDeadlineAfterARepositoryFaultAndAnOutage`, `TestErasureMeetsItsDeadlineAfterARepositoryFaultAndTwoOutages` and `TestChangeFilesContinueAfterAQuorumReturnsBrieflyBetweenTwoOutages`
in `internal/simulation`. Some cases of each fail without their fix.

**Cost:** If an outage ends between the first and the last deadline of a range, the change files get only 2 s, and may have a gap. With a working repository, those deadlines are one round (8 s) apart.
With a `--history` of up to 2 minutes, a replica that starts after the outage has ended may also wait less. A range takes 16 bytes, and a replica normally has one.
