# An undo whose hold was denied for its age opened a connection for each key

State: fixed

**Found by:** a model tester of the fix of [separate-spans-get-no-hold](separate-spans-get-no-hold.md), which caused it. No release has it.

**How it showed:** A user without `hold` undid a batch of 1,000 keys that a legal hold had kept. The nodes refused that user's connections, and the command exited with 3.

**Cause:** A denial that no narrower span cures was bisected down to each key, and each attempt keeps a connection until the command ends.

**Fix:** [The limit on the bisection](bisection-exhausts-quota.md) leaves at most 31 attempts for one hull.

**Test:** `TestUndoOfManyKeysWhoseHoldsAreTooOldMarksNothing` in `internal/cli`, which the tester saw fail before the fix.

**Cost:** That of the limit.
