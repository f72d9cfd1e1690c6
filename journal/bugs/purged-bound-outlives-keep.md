# Scheduled bases repeat a purged key as the bound of their runs

State: partly fixed

**Found by:** a model tester of the fixes for bases, on real processes. Release 0.12.0 has it if a run outlasts `--history` and, by reading, for shards above 256 MiB.
[Shorter runs](slow-run-never-published.md) extended it to small shards.

**How it showed:** A shard's base took several runs, and its rows were then purged. After four times `--keep`, each new base and checkpoint still had 3 of their keys, and the receipt named no repository. No value remained.

**Cause:** A run ends at a row's key. Each run became due at its own time, and the planner requested exactly the due span, so the new run inherited the bounds.

**Fix:** A span that is due by age is requested through the next bound of a shard or hold. The new runs end at [keys that they can see](base-stores-purged-keys.md).
The extension applies only if the following keys have had no base since the span became due. Otherwise a key that always fails would make the rest of its shard be written continuously.

On real processes, a shard of 200 rows and six runs had no purged key 380 s after the purge, where the tester had found 6.
With 500 rows the scenario did not reach its purge: the saturated node took longer than `--keep` for one base.

Widening a run on the writing node was rejected by reading: a leader of 0.12.0 would continue it with an inverted span.

**What is left:**

- A run starts at the key at which its predecessor ended. If that row is purged between them, the key stays for `--keep` from the second run, which exceeds the promise by the time between the purge and that run.
  In the simulation that was at most 1 s. By reading, an interrupted request can make it `--every`.
- If one shard's base outlasts `--every`, its first keys are due again before its last have been published. The bounds of those requests can repeat indefinitely.
  Left to try: extend each attempt rather than each plan, and drop the queued requests that a finished run covers.

**Tests:** `TestPurgedKeyLeavesTheBoundsOfRunsWithinKeep` and `TestPurgedKeysBesideRemainingRowsLeaveTheBoundsOfRuns` in `internal/simulation`, which find 8 to 17 such runs without the fix.
`TestPurgedKeysLeaveTheBoundsOfAShardWhoseBaseOutlastsEvery` is expected to fail.

**Cost:** The later keys of a shard can get their next base before they are due. No format changes.
