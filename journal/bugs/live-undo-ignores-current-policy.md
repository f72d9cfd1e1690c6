# On nodes of 0.9.0, a live restore undid a current policy's purge, and the policy removed the rows again

State: fixed

**Found by:** a model tester of the fix of [live-undo-on-old-nodes](live-undo-on-old-nodes.md), which had missed it.

**How it showed:** `backup restore --live --undo PURGE_ID --at T` marked the purge, loaded its rows and exited with 0. A new purge removed them within 3 s, in three of three runs.

**Cause:** Only the node checked for a current policy, and those of 0.9.0 do not.

**Fix:** Below cluster version 4, the command makes the check of `purge undo` for each purge that is named by its ID.

**Test:** `TestLiveUndoOfCurrentPolicysPurgeOnOldNodes` in `internal/compatibility`, which failed before the fix. In the reproduction, the command exits with 2 and marks nothing.

**Cost:** Below cluster version 4, one or two calls for each such ID.
