# Scheduled bases repeat a purged key as the bound of their runs

State: partly fixed

- Group: Erasure and access
- Trigger: A row is purged while a scheduled base of its shard is in progress, or it starts a shard whose base is older than the previous shard's; or one shard's base takes longer than `--every`
- Effect: The repository can keep its key, without the value, beyond `--keep`: by up to `--every` in the first two cases, and indefinitely in the third
- Workaround: Keep personal data out of keys. For the third case, choose `--every` well above the time to read one shard at `--backup-rate`.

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
- A shard starts at a row's key, and the previous shard has the newer base. The row is purged, and its erasure removes the bound. The next base still starts at that key, so it stays for up to `--every` beyond `--keep`.
  A model tester of the later fixes for bases found that on real processes, in 2 of 2 runs: the previous shard had no quorum for 15 s as the schedule began, with `--every 130s --keep 260s`.
  The base was written 90 s after the purge, when the receipt was `erased`, and remained after the receipt had dropped the repository at about 265 s. The control without the outage had no such file.
  `extendDueSpans` and `surveyCatalog` extend a due span only forwards, and `divideByBaseAge` cuts at the same key if both sides are due. No fix caused it: at `6eb0c2a0`, both sides repeat the key in every round.
  No fix was attempted, for lack of time. Left to try: also extend such a span backwards to its shard's start, if those keys have had no base since it became due, and do not divide it there.

**Tests:** `TestPurgedKeyLeavesTheBoundsOfRunsWithinKeep` and `TestPurgedKeysBesideRemainingRowsLeaveTheBoundsOfRuns` in `internal/simulation`, which find 8 to 17 such runs without the fix.
`TestLaterBasesOmitThePurgedBoundOfAShard` is expected to fail. `TestPurgedKeysLeaveTheBoundsOfAShardWhoseBaseOutlastsEvery` may fail: of nine nearby timings, one showed the bug.

**Cost:** The later keys of a shard can get their next base before they are due. No format changes.
