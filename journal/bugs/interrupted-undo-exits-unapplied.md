# An interrupted `purge undo` exited with "not applied"

State: fixed

**Found by:** a model tester of the clients and the console, from an untried lead.

**How it showed:** A shard lost its quorum during the undo of 300,000 rows. The command exited with 3, although the receipt was `undone` and 30,686 rows had returned.

**Cause:** The exit code was that of the last call, whatever the earlier ones had changed.

**Fix:** From its first change on, the command exits with 4 in place of 1 or 3, as the commands on roles and nodes do. A refusal keeps its code, and its message says what was marked.

**Test:** `TestUndoThatFailsAfterItsFirstChangeHasAnUnknownOutcome` in `internal/cli`.

**Cost:** A script that repeats an undo only after exit code 3 must also repeat it after 4.
