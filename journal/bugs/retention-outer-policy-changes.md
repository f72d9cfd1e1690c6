# `retention remove` removed rows that no preview had shown

State: fixed

**Found by:** a model tester of the fix for [outdated confirmations](retention-confirmation-outdated.md).

**How it showed:** The enclosing policy was shortened during the prompt of an exemption's removal. Both previews showed no row, and all 100 were removed.

**Cause:** That fix compared only the policies inside the span.

**Fix:** The command compares the IDs of all policies that overlap it.

**Test:** `TestRemovalOfAnExemptionIsRefusedIfTheEnclosingPolicyChangesDuringItsPrompt` in `internal/cli`.

**Cost:** A harmless change of such a policy during the prompt also makes the command exit with 5.
