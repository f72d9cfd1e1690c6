# A live undo without `--at` loaded rolled-back rows

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** A take-over rolled back a job's wrong values. `backup restore --live --undo NAME`, for a purge that had followed the job, exited with 0 and replaced
the right values of the whole span by the wrong ones. The simulation showed the same omission for the writes that a recovery had given up.

**Cause:** The command's default time is just before the purge. The plan treated it as the operator's choice, and so read the previous writer's history.

**Fix:** That time must lie in the current writer's history, for every key of the span and through every take-over and recovery. Otherwise the command is refused before
it marks anything, and names both times. Choosing the earlier one silently was rejected: stale spans have several, and after a recovery the recorded time is only a lower bound,
so the undo would omit rows that the purge did remove.

**Test:** `TestLiveUndoLoadsNoRolledBackRowWithoutATime` and `TestLiveUndoLoadsNoGivenUpRowWithoutATime` in `internal/simulation`;
`TestInheritedTimestampFollowsEveryTakeOver` in `internal/backup/repository`.

**Cost:** Such an undo needs `--at`, even if nothing was written in the rolled-back period. So does that of any purge before a recovery below cluster version 5,
or before a take-over below version 4, whose records lack the time.
