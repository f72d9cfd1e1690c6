# A shard without a copy keeps a recovery unfinished for good

State: fixed

**Found by:** a model tester of the fixes for recoveries. No release had it.

**How it showed:** A sole node lost the table of one shard. After `recover`, `recover finish` exited with 3 each time, so the intact shard's
retention policy removed nothing, and it refused every new purge name without `--cutoff`.

**Cause:** The [comparison of policies](known-recovery-splits-retention-change.md) read every shard, and one without a copy never serves again.

**Fix:** It skips the shards for which the last plan has no log, and compares their neighbors about the policies that reach both. Such a
disagreement still refuses the call, until [that policy is changed](lost-shard-strands-policy-change.md).

**Test:** `TestRecoveryIsFinishedWithoutAShardThatHasNoCopy` in `internal/simulation`, and
`TestShardsAroundALostOneAgreeOnlyAboutThePoliciesThatReachBoth` in `internal/coordinator`.

**Cost:** None.
