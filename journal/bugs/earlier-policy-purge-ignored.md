# Below cluster version 4, a live restore ignored a named purge of a named policy

State: fixed

**Found by:** a model tester of the fix of [policy-with-its-purge-refused](policy-with-its-purge-refused.md), which caused it. No release has it.

**How it showed:** `--undo PURGE_ID --undo POLICY_ID` with an `--at` after that purge exited with 0, without its rows.

**Cause:** The command dropped the purge's ID, and added back only the policy's later purges of the span.

**Fix:** It refuses, before any change, unless each dropped ID is among those.

**Test:** `TestLiveUndoRefusesPolicysPurgeBeforeRestoredTime` in `internal/compatibility`, which the tester saw fail before the fix.

**Cost:** None.
