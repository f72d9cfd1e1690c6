# A refused change of seals or holds had been applied

State: fixed

**Found** by a model tester of suspected faults. `seal create` exited with "permission denied" after its first attempt, whose answer was
lost, had sealed the span. Another model tester showed that Python's `remove_seal` raised `ClosedError` after it had unsealed one.

**Cause.** The Go and Python clients returned the error of the last attempt, and forgot the earlier ones.

**Fix.** After an attempt that may have had an effect, every error is "outcome unknown". At the timeout it also matches "unavailable", which
programs already handle as uncertain for these calls.

**Test.** `TestRefusalAfterALostAnswerLeavesAChangeUnknown` and `test_refusal_after_a_lost_answer_leaves_a_seal_unknown`.

**Cost.** None.
