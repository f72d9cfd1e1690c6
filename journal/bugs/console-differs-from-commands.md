# The console shows a purge as erased although a restore would return its rows, and eight smaller false reports

State: fixed

**Found by:** a model tester of the console.

**How it showed:** A row was green while the backups' ledger lacked its purge, and stayed green after an undo. A search stopped at its first error,
blamed the directory for a data shard, and hid that its rows had another name. Seals and policies had no names, the verdict differed from that of
`status`, and a split's child sorted as idle.

**Cause:** The page ignored `ledger_state`, `backups` and `policy_id`, stopped polling at `erased` or an error, merged seals of different names, and
had its own verdict.

**Fix:** It shows those fields, polls until the next search, prints the server's reason, and takes the verdict from `GetVerdict`. A search without a
purge of that name says so above its rows. A new shard's requests count from zero.

**Test:** `TestConsoleFollowsAReceiptAsPurgeStatusDoes`, `TestConsoleNamesSealsAndPolicies`, `TestConsoleSearchNamesAnUnavailableDataShard` and
`TestConsoleFindsNoReceiptForANameThatNeverRan` in `internal/server`, in a browser; `TestChildOfASplitIsAmongTheBusiestShards` in
`internal/server/console`.

**Cost:** An open search repeats its lookup every 2 s.
