# A policy that a recovery had left in only some shards could not be set again if it began in a lost shard

State: fixed

**Found by:** a model developer, by reading the code. It is shown only in the simulation.

**How it showed:** A policy began in a shard that a recovery lost. Of its two other shards, only the first had checkpointed it. `recover finish` advised to set the policy again,
which was refused: `the span of a new policy may not begin or end in a shard that a recovery has lost`.

**Cause:** The check of a change took the span's present policy from one shard, the first for which the change was a shortening. That is the shard which lacks the policy.

**Fix:** The span has a policy if any of its shards has it. `retention remove` uses the same answer for its message.

**Test:** `TestHalfAppliedPolicyWithABoundInALostShardCanBeSetAgain` in `internal/simulation`.

**Cost:** None.
