# A policy change that covers a lost shard keeps a recovery unfinished for good

State: open

**Found by:** a model tester of the fixes for recoveries.

**How it showed:** A sole node lost its log and the table of one shard. A policy covered that shard and two others, of which one had not checkpointed it.
`recover finish` advised to set or remove the policy again, and both commands timed out. If a checkpoint had the change only as prepared, it said
`shard 4 has an unfinished change of retention`, also when the lost shard was the first. The intact shards then collect no garbage, apply no policy, and erase no purge.

**Cause:** `recover finish` [skips a lost shard](lost-shard-blocks-recovery-finish.md), but a change of a policy needs every shard of its span. By reading, so does the resolution of a prepared one.

**Fix:** None is built. Left to try: let a change of a policy skip the shards without a copy, and abort the prepared changes that wait for one.

**Test:** `TestRecoveryIsFinishedAfterALostShardInterruptsAPolicyChange` in `internal/simulation`, which is expected to fail. The prepared change has no test.

**Cost:** None.
