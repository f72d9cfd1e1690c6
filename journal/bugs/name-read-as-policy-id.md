# A purge name in the form of a policy ID made an undo return the policy's rows

State: fixed

**Found by:** a model tester of the core's rules. It is a sibling of [the name in the form of a purge ID](purge-name-read-as-id.md).

**How it showed:** A purge was named after a policy's ID. `purge undo NAME` stopped that policy and returned its rows instead. `backup restore --live --undo POLICY_ID` also undid the named purge.
Each exited with 0, in three of three runs.

**Cause:** Nothing refused such a name. The commands read it as a policy's ID, and a restore matched it against names and policies alike.

**Fix:** A first run and its preview refuse such a name. In every undo, a reference of that form stands only for the policy, even if an earlier release has stored it as a name.

**Test:** `TestNameInTheFormOfAPolicyIDIsRefused` in `internal/cli`, and `TestPolicyIDNamesNoPurgeWithThatName` in `internal/backup`.

**Cost:** Programs that chose such names must add a prefix. A purge that already has one must be undone by its ID, which `purge status NAME` prints.
