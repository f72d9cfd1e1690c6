# Rows outlived their policy without an alert after a step of the clocks or an outage

State: fixed

**Found by:** a model tester of the fixes for wrong clocks.

**How it showed:** All clocks were 10 minutes behind for 3 s. A row under a policy of 40 s was still readable 20 s after it was due,
and `tidemark_retention_overdue_shards` was zero. The same followed [an outage of all machines](outage-delays-retention.md).

**Cause:** [Ages in elapsed time](../clock-history.md) lower a search's cutoff by the step. A finished search still extended its shard's deadline
as if it had removed every row that is due by the wall time.

**Fix:** The deadline is earlier by the step that counts for the longest `--keep` of the lag class.

**Test:** `TestShardIsOverdueWhileAStepDelaysItsRows` in `internal/simulation`.

**Cost:** The alert lasts until the step is `--keep` old. It also fires if no row is affected, or if the clocks are wrongly ahead.
