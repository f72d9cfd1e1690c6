# A shard that had no quorum for longer than `--history` left a gap in the backups

State: fixed

**Found by:** a model tester of the fixes for the backups. Release 0.10.0 has it too.

**How it showed:** Two of three nodes with a schedule and a history of 30 s were down for 45 s, and the third then led. Until the span had a new base, the default restore was refused.
With `--allow-stale` it lacked the write after the outage, and usually the last one before it. This happened in 2 of 3 runs, and in 0 of 2 with an outage of 5 s.

**Cause:** The leader's first GC threshold raced with the first round of change files, and passed the changes that no file had yet. The [fix for a stop of all nodes](stop-leaves-backup-gap.md)
limited the threshold only in a new process, and only for the step delay. So a pause of all nodes had the same effect, as did a stop with `--erasure-deadline` just above `--history`.

**Fix:** A threshold that would pass the change files waits for them (`store/scheduler/backup_wait.go`). The wait counts the sweeps in which the shard has a leader, so neither an outage nor a pause uses it up.
It ends after a minute, after `--history`, or after a quarter of the time until the deadline of the kept versions, whichever is first. The last limit does not apply if under 8 s remain, or under half the time between
`--history` and the deadline: that deadline is lost anyway. The reproduction on real processes now restores all rows in 3 of 3 runs.

A wait after each election would miss the pause, which needs none. In the first version only the leader counted. With a transfer every second and a failing repository, each
replica then waited in turn, and erasure missed its deadline. Followers now count too.

**Test:** `TestChangeFilesContinueAfterAQuorumLossThatOutlastsTheHistory`, `TestChangeFilesContinueAfterAnOutageThatOutlastsTheErasureDeadline` and
`TestErasureMeetsItsDeadlineWhileNoChangeFileCanBeWritten` in `internal/simulation`. In the first two the repository fails for some seconds after the outage, which decides the race.

**Cost:** An outage of the repository that outlasts `--history` delays garbage collection once, by at most a minute. An erasure that an outage has made late waits for the first change files, for at most that minute.
