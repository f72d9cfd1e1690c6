# While most clocks were behind, a policy passed `--max-size`, and later removed the rows

State: fixed

**Found by:** a model tester of limits, roles and retention.

**How it showed:** Three of five clocks stepped back by 60 s. The preview of `retention set` said 0 rows, and the policy passed a limit that had refused it. With right clocks it removed all 20 rows, in three of three runs.
They were older than `--keep`: only rows that became due within the clocks' error escape the check.

**Cause:** The preview and the limits take their cutoff from the node's time, which follows the step.

**Failed attempt:** It took the latest time that any reference of the last 10 to 20 minutes implies. The reproduction was then refused, but because that cutoff is in the future, and without a preview.
That would refuse small policies too after every step backwards, including the correction of fast clocks, so it was undone. The shards' highest timestamps miss the rows of an idle shard.

**Fix:** The preview and the limits use that latest time, and each shard lowers the cutoff to its own highest timestamp, which no row exceeds. So nothing waits for the future, and a small policy passes.

A node that has not seen the step, because it started later or the step is over 10 to 20 minutes old, still takes the clocks for right.

**Test:** `TestSizeLimitOfAPolicyAppliesWhileTheClocksAreBehind` in `internal/simulation`.

**Cost:** For up to 20 minutes after fast clocks are corrected, the preview and limits also count the rows that are due by the fast clocks.
