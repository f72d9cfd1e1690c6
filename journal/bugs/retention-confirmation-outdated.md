# `retention set` removed rows that its preview had not shown

State: fixed

**Found by:** a model tester of the clients and the command line.

**How it showed:** A preview showed no row, because an inner policy kept them. That policy was removed during the prompt, and the confirmed change removed all
100.

**Cause:** Nothing bound the confirmation to the inner policies of the preview.

**Fix:** The command lists them again after the prompt, and exits with 5 if they differ. A removal after that second list is concurrent with the change, as it
is with `--yes`.

**Test:** `TestRetentionChangeIsRefusedIfAnExemptionEndsDuringItsPrompt` in `internal/cli`.

**Cost:** One more list of policies after a prompt.
