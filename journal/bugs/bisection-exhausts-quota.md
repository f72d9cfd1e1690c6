# The bisection of an undo's holds filled its user's quota

State: fixed

**Found by:** a model tester of the fix of [separate-spans-get-no-hold](separate-spans-get-no-hold.md), which caused it. No release has it.

**How it showed:** A user with 50 grants undid a batch of 5,000 keys. It exited with 3, loaded nothing, and left 268 holds, which also refused its rerun and exports.

**Cause:** The bisection halves by index, not at the bounds of grants, so each grant took many holds.

**Fix:** Only up to 16 spans are bisected. With more, the undo continues without a hold and says so, as in 0.12.0.

**Test:** `TestUndoOfManyKeysInFewGrantsFitsTheHoldQuota` in `internal/cli`, which the tester saw fail before the fix.

**Cost:** [The earlier bug](separate-spans-get-no-hold.md) remained above 16 spans, until its fix replaced this limit.
