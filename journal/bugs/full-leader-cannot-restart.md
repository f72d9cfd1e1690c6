# A full leader spends the space for its next start, and then cannot start

State: fixed

**Found by:** a model tester of splits and disks.

**How it showed:** A leader had 2 MiB free, and two followers were as full or down. About 600 latest scans of two shards took its last byte.
Its next start exited with `no space left on device`. No data was lost.

**Cause:** In the last sixteenth of the reserve, followers refused every entry, and the leader refused none. The handover was the only bound on
its log, but a successor could not commit its first entry. So the leader either [handed over and reads stopped](full-disk-handover.md), or stayed
and filled its disk. Cutoff polls and the log's extension with zeros had no bound either.

**Failed attempts:** Waiting for a quorum with space caused this bug. Logging no entry for a read then
[blocked scans](full-leader-blocks-scans.md), and left the commands unbounded.

**Fix:** One rule replaces both. In the last sixteenth the log has a budget, an eighth of the space that is free:

- A leader logs only what fits in its own budget and in those of a quorum, and refuses the rest at once. That includes the directory's writes.
- It hands over only to a quorum that has newly reported that it can log more.
- Followers accept up to a quarter of the space. The difference is for elections, rejoins and moves, which the leader does not refuse.

A node without budget also syncs no floor for a cutoff. The regular steps of the GC threshold wait while every quorum needs a budget; those that free
space do not. An extension of the log takes at most 1/128 of the free space. Followers report two more flags, in peer protocol 5.

**Test:** `TestFullLeaderKeepsTheSpaceForItsNextStart`, `TestShardWithoutLogBudgetSurvivesAFailoverAndRestarts`, `TestIdleFullShardKeepsItsLogBudget`
and `TestCutoffPollsLeaveTheSpaceForAStart` in `internal/store`. On five processes, 3,431 of 3,431 scans succeeded, the leader used 32 KiB, and it started again.

**Cost:** A follower uses up to a quarter of the space that it used to keep, and each start renews the budget from what is left. A shard whose
majority has spent its budget [refuses reads above its last entry](full-disk-first-page.md). A node from which
[another program takes the last byte](foreign-full-disk-exit.md) still [needs some space to start](start-needs-free-space.md).
Testers then found that [checkpoint retries escaped the budget](checkpoint-retries-fill-disk.md), and that
[followers which fell behind block a failover](spent-followers-block-failover.md).
