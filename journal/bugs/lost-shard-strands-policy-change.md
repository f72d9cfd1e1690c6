# A policy change that covers a lost shard keeps a recovery unfinished for good

State: fixed

**Found by:** a model tester of the fixes for recoveries.

**How it showed:** A sole node lost its log and the table of one shard. A policy covered that shard and two others, of which one had not checkpointed it.
`recover finish` advised to set or remove the policy again, and both commands timed out. If a checkpoint had the change only as prepared, it said
`shard 4 has an unfinished change of retention`, also when the lost shard was the first. The intact shards then collected no garbage, applied no policy, and erased no purge.

**Cause:** `recover finish` [skipped a lost shard](lost-shard-blocks-recovery-finish.md), but a change of a policy needed every shard of its span, and so did the resolution of a prepared one.

**Fix:** The fence, the checks and both phases of a change skip the shards for which the last plan has no log. Its home is the first other shard. A prepared change
whose home is lost is discarded: no policy runs before `recover finish`, which names one that only some shards have. A change that lies wholly in lost shards still fails.
`retention list` and the preview of a shortening still need every shard of their span, so such a change needs `--yes`.

**Test:** `TestRecoveryIsFinishedAfterALostShardInterruptsAPolicyChange` and `TestRecoveryIsFinishedAfterALostShardStrandsAPreparedPolicyChange` in `internal/simulation`.

**Cost:** None.
