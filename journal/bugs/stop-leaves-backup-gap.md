# A stop of all nodes for longer than `--history` left a gap in the backups

State: fixed

**Found by:** a model tester of the fixes of erasure. No release had it.

**How it showed:** Three nodes with a schedule and a history of 30 s were stopped for 45 s. No write since the last round before the stop could be restored until its span had a new base.

**Cause:** The [fix of the late erasure](erasure-late-after-outage.md) let a new leader's first GC threshold follow a measured outage at once. That passed the changes which no file had yet,
and the change writer skipped them. Before, the threshold had resumed where it had stopped, for the step delay.

**Fix:** A data shard's threshold follows the measured outage only up to the timestamp through which its leader knows change files of all its keys. Without a schedule, nothing limits it.
After the step delay and a [short wait for the change files](quorum-loss-leaves-backup-gap.md), the erasure deadline takes precedence over a repository that fails.

**Test:** `TestChangeFilesContinueAfterAStopThatOutlastsTheHistory` in `internal/simulation`. Without the fix, its case with a late repository fails; in the other, the change writer wins the race.
On three processes, the restore had the rows from before and after the stop.

**Cost:** Under a schedule, erasure after an outage waits for the first change files, or for the step delay if none can be written.
