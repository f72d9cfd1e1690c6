# Cutoffs waited behind the large writes of their connection

State: fixed

A model tester of the server sent 24 concurrent unary writes of 4 MiB on one gRPC connection. Every `GetTimestamp` on it took over 250 ms, so purges failed.
With 48 writers, half of the small gets were refused.

**Cause.** The [fix for the memory of unary requests](unary-receive-memory.md) put all unary calls into the queue in which writes wait to be received.
An overflow of the connection refused the whole queue.

**Fix.** Writes have one queue, and the other methods another. A call in the second fails only if the connection overflows twice while it waits. The count restarts
8 MiB below the limit, so a small request outlasts an overflow that writes cause, and large requests stay bounded.
[Large requests of other methods](cutoff-behind-large-reads.md) still delay a cutoff.

**Tests.** `TestUnfinishedWritesDelayNoOtherMethod` and `TestWaitingReadOutlastsOneOverflow`. In one run of the tester's case, 0 of 248 cutoffs were late.

**Cost.** A connection receives up to four unary messages at once instead of two, and may buffer 8 MiB more before it refuses calls other than writes.
