# `purge undo` gave up on a job that a rate limit was pacing

State: fixed

**Found by:** a model tester of [undo jobs](../undo-job.md), on real processes. No release has it.

**How it showed:** With 100,000 rows and a limit of 2,000 a second, the command printed no progress, and exited with 4 after `--timeout`. The job finished, and lost no row.

**Cause:** Each throttled scan counted as a failure of the job, and its counts advanced only with each finished shard.

**Fix:** A rate limit is no failure. The directory's leader reports the counts of the shards in progress, and any change of them restarts the command's timeout.

**Test:** `TestUndoUnderARateLimitShowsItsProgressAndNoFailure` in `internal/cli`.

**Cost:** None.
