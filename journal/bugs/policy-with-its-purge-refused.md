# Below cluster version 4, a live restore refused a policy together with one of its purges

State: fixed

**Found by:** a model tester of the fix of [live-undo-on-old-nodes](live-undo-on-old-nodes.md), which caused it. No release has it.

**How it showed:** On upgraded nodes before the finalization, `--live --undo PURGE_ID --undo POLICY_ID` exited with 2 and asked for the policy's ID, in three of three runs. It changed nothing.

**Cause:** The command left the policy out of its dry runs, but not that policy's purge.

**Fix:** It leaves both out. The policy's later purges are added before the load, as before.

**Test:** `TestLiveUndoOfPolicyAndItsPurgeAtClusterVersion3` in `internal/compatibility`, which failed before the fix. The reproduction passes.

**Cost:** That of [the sibling](live-undo-ignores-current-policy.md).
