# An import let a policy that it named remove the imported rows

State: fixed

**Found by:** a model tester of the clients and the import.

**How it showed:** `import --undo POLICY_ID` exited with 0, and 3,008 of 6,000 rows remained. With all rows in a shard without a receipt of the policy, none
remained, and the policy kept running.

**Cause:** The [earlier fix](import-undo-leaves-policy-running.md) stopped the policy at the first row in the span of one of its purges. Only the shards where
rows were due have those.

**Fix:** A current policy is stopped at the first unsealed row of its own span.

**Test:** `TestImportStopsANamedPolicyInAShardWithoutItsReceipts` in `internal/cli`. Both reproductions kept all rows.

**Cost:** One more list of policies for each named one.
