# A call on receipts or holds that needed over 5 s never succeeded

State: fixed

**Found** by a model reviewer, by reading. A server that answers after 5.2 s confirmed it.

**Cause.** Each attempt of the Go client had the same 5 s, whatever the deadline.

**Fix.** The time doubles after each attempt that reaches it, and the attempts take the addresses in turn.

**Test.** `TestSlowReceiptCallGetsALongerAttempt`.

**Cost.** Two paused nodes in a row delay a call by 15 s instead of 10 s.
