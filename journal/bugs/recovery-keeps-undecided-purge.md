# A recovery counts a purge as kept although it has lost the decision

State: fixed

**Found by:** a model tester who looked for the siblings of earlier bugs.

**How it showed:** Purges had a precondition on another shard. The home shard's last intact log ended between their writes and their decisions. After
`recover` they became `erased`, while their rows were readable.

**Cause:** A plan keeps every purge up to the timestamp of the log's last committed entry, except the prepared ones. A verified write commits below
the timestamp of its `Decide`, and the report of a log did not count the home shard's unapplied write as prepared. It also counted a purge as applied
if its keys were in the shard, although a seal or a remote precondition needs a decision.

**Fix:** The report uses the rule of the apply. A verified purge is prepared until the log has its decision. A log without a checkpoint does not show the
shard's span, so none of its writes counts as applied by its own entry. Other two-phase purges are not counted as prepared: their timestamp is that of
the decision, and a logged retry of a finished one would be given up. Stored plans lack the evidence, so they stay as they are.

**Test:** `TestRecoveryKeepsATwoPhasePurgeOnlyWithItsDecision` and `TestLogWithoutASpanKeepsNoUndecidedPurge` in `internal/recovery`.

**Cost:** A kept purge with a list of preconditions or an add is `given_up` if the plan continues a log without a checkpoint that has it.
So is any purge in the uncommitted end of such a log: that log cannot show whether the purge was applied. Not measured. A retry after the purge's checkpointed end had the same effect, until the report
began to skip the writes that the checkpoint has a result of (`TestRetryOfAFinishedPurgeIsNotUnresolved`).
