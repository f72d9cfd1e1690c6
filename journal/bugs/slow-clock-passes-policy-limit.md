# While most clocks are behind, a policy passes `--max-size`, and later removes the rows

State: open

- Group: Lost data and wrong answers
- Trigger: Most clocks are behind during `retention set`
- Effect: Its preview and limits omit the rows that became due within that error; the policy removes them later
- Workaround: Correct the clocks first

**Found by:** a model tester of limits, roles and retention.

**How it showed:** Three of five clocks stepped back by 60 s. The preview of `retention set` said 0 rows, and the policy passed a limit that had refused it. With right clocks it removed all 20 rows, in three of three runs.
They were older than `--keep`: only rows that became due within the clocks' error escape the check.

**Cause:** The preview and the limits take their cutoff from the node's time, which follows the step.

**Fix:** An attempt took the latest time that any reference of the last 10 to 20 minutes implies. The reproduction was then refused, but because that cutoff is in the future, and without a preview.
That would refuse small policies too after every step backwards, including the correction of fast clocks, so it was undone. The shards' highest timestamps miss the rows of an idle shard.
Left to try: measure the rows of a cutoff in the future, for the limits only.

**Test:** The expected failure `TestSizeLimitOfAPolicyAppliesWhileTheClocksAreBehind` in `internal/simulation`.

**Cost:** None.
