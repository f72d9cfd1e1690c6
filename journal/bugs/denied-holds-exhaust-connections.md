# An undo whose hold was denied for its age opened a connection for each key

State: fixed

**Found by:** a model tester of the fix of [separate-spans-get-no-hold](separate-spans-get-no-hold.md), which caused it. No release has it.

**How it showed:** A user without `hold` undid a batch of 1,000 keys that a legal hold had kept. The nodes refused that user's connections, and the command exited with 3.

**Cause:** A denial that no narrower span cures was bisected down to each key, and each attempt keeps a connection until the command ends.

**Fix:** The bisection ends at the first span that is denied, and [all attempts share a connection](separate-spans-get-no-hold.md).

**Test:** `TestUndoOfManyKeysWhoseHoldsAreTooOldMarksNothing` in `internal/cli`, whose predecessor the tester saw fail before the first fix. It passes without the shared connection too.

**Cost:** None.
