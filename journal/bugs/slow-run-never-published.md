# At a low `--backup-rate`, a shard never got a base

State: fixed

**Found by:** a model tester of the order of bases. Release 0.11.0 has it too.

**How it showed:** On a saturated machine, the base of a shard of 165 MiB at 1 MiB/s timed out after 600 s, was deleted and began again, in two of two runs. `status` warned that the backups were delayed.

**Cause:** A run ended only after 256 MiB, but it is discarded if its call times out after 10 minutes, or if the directory's leader changes.
A discarded run also continued to reserve the node's rate, ahead of its replacement.

**Fix:** The invariant is that each key gets a base in a time that is proportional to the data divided by the rate, if a leader lasts long enough to plan, and to publish one file.

- A run also ends after as long as the directory's term had lasted at its start: at least 2 s, and at most half of the call's timeout. The writing node observes the term, so no message changes.
- Runs wait for the rate in a queue, without a reservation. One ends when its leader is deposed, or when it has no page after half of the timeout, and then has used none of the rate.

A fixed limit was rejected by calculation. One of 5 minutes fails under leader changes, and one of 10 s makes 100 times as many runs at 1 MiB/s.

The invariant's test found a sibling. A new leader did not renew the hold of a base without a schedule, which then started again after each expiry. It now does, once it has finished a run.

On real processes, 165 MiB at 256 KiB/s got a base in ten runs and 1,183 s, without a timeout. The node was often saturated, so the scenario's limit was raised from 900 s.

**What is left, by reading:** A failed append to the ledger also discards the runs in progress, but does not shorten the next ones.
Below about 60 KiB/s on a saturated node, a run can wait 5 minutes for its first page, and `status` then names the rate. Below about 10 KiB/s, those errors can keep the hold of a base without a schedule from being renewed.

**Tests:** `TestEveryKeyGetsABaseInBoundedTime`, whose nine cases all fail without the fix, `TestBaseFinishesWhenARunOutlastsTheWorkTimeout` and
`TestUnscheduledBaseFinishesWhileTheDirectoryLeaderChanges` in `internal/simulation`. `TestStableLeaderGetsLongRunsWithinTheRate` limits the number of runs.

**Cost:** More runs in the catalog. After a leader change, a restart or a new schedule, their durations double from 2 s to 5 minutes, which adds up to eight for each of a node's four requests.
A node below 3.4 MiB/s writes runs of less than 256 MiB. No format changes. A node of 0.12.0 still writes whole runs until it is upgraded.
