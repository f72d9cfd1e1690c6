# A change of retention that loses a race reports an unknown outcome

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** Four callers replaced one policy at once, each with its current ID. One succeeded. In 176 of 180 calls of the three clients, the
others got "the change may have been applied" instead of a failed precondition.

**Cause:** The first attempt gets `STALE_FENCE`, which the clients counted as possibly applied for a change of seals or policies. That hid the refusal
of the second attempt.

**Fix:** In all three clients, `STALE_FENCE` no longer counts as possibly applied. A node returns it only before it sends the write, or after the home shard has
recorded the abort. An earlier attempt without such an answer still makes the outcome unknown. In Python and TypeScript, changes of holds had the same fault.

**Tests:** `TestRetentionChangeThatLosesARaceFailsItsPrecondition` in `client`, `test_retention_race.py` in Python, and one test of `retries.test.ts`. On five processes,
all 90 losers of the three clients get a failed precondition.

**Cost:** None.
