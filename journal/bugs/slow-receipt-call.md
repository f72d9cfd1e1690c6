# A call on receipts or holds that needed over 5 s never succeeded

State: fixed

**Found** by a model reviewer, by reading. A server that answers after 5.2 s confirmed it.

**Cause.** Each attempt of the Go client had the same 5 s, whatever the deadline.

**Fix.** The time doubles after each attempt that reaches it, and the attempts take the addresses in turn. The Node.js example doubles its 3 s
likewise.

**Test.** `TestSlowReceiptCallGetsALongerAttempt`.

**Cost.** Two nodes in a row that connect but do not answer delay a call by 15 s instead of 10 s.
