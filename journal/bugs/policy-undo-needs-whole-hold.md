# A legal hold made the undo of a policy fail

State: fixed

**Found by:** a model that reviewed the design.

**How it showed:** A hold kept one old purge of the policy readable. `purge undo POLICY_ID` stopped the policy, and then failed each time to create its own hold.

**Cause:** That hold covered all purges from the oldest one's time, which the other shards no longer had.

**Fix:** If that is refused, the command holds the span from the earliest time at which all of it is readable, and reads the older purges again to see that other holds keep them.
It stops the policy afterwards. A hold for each purge would exhaust the quota.

**Test:** `TestUndoOfAPolicyLoadsWhatHoldsKeepOfItsPurges` in `internal/cli`.

**Cost:** Not measured.
