# An import that named a policy left it running

State: fixed

**Found by:** a model tester of the fixes for the undo commands. No release had the bug.

**How it showed:** `import --exported-at now --undo POLICY_ID` succeeded, and the policy removed the loaded rows within seconds.

**Cause:** The fix for [unrelated imports](import-undo-stops-policy.md) stopped a policy only for a purge after the as-of time.

**Fix:** The policy is stopped at the first unsealed row in the span of any of its purges. Only the purges after the as-of time are marked.

**Test:** `TestImportStopsANamedPolicyWhosePurgesPrecedeItsAsOfTime` in `internal/cli`.

**Cost:** Not measured.
