# A queued gRPC purge got a late cutoff

State: fixed

**Found** by a model tester of the clients. Behind large writes on its connection, a purge removed messages sent up to 1.26 s after it.

**Cause.** The node started the 250 ms when its handler ran, after the wait for a receive slot.

**Fix.** The API refuses a range delete without `cutoff`, unless it has a seal, or a name with `requires_claim`. The caller times
`GetTimestamp` itself. Starting the clock earlier in the node, or refusing just after a pause, gives no bound. Lowering a late cutoff to the
arrival time would keep acknowledged rows. The auditor fetches a cutoff for each purge, and checks the refusal.

**Test.** `TestRangeDeleteWithoutACutoffIsRefused`, for unary calls and streams.

**Cost.** gRPC callers that sent no cutoff must change, and pay one more round trip.
