# A change of retention that loses a race reports an unknown outcome

State: open

**Found by:** a model tester of the clients.

**How it showed:** Four callers replaced one policy at once, each with its current ID. One succeeded. In 176 of 180 calls of the three clients, the
others got "the change may have been applied" instead of a failed precondition.

**Cause:** The first attempt gets `STALE_FENCE`, which the clients count as possibly applied for a change of seals or policies. That hides the refusal
of the second attempt.

**Fix:** None was tried. `STALE_FENCE` could count as not applied, if the node answered `UNAVAILABLE` wherever it cannot promise that.

**Test:** The expected failure `TestRetentionChangeThatLosesARaceFailsItsPrecondition` in `client`. The other clients have none.
