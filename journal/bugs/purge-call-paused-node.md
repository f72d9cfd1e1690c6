# A paused node stalled calls on seals, holds and receipts

State: fixed

**Found** by a model tester of the clients. One call in five of the Go client waited 5 s, and failed under a shorter timeout.

**Cause.** Each attempt went to one random address.

**Fix.** An attempt also connects to the next address after 100 ms, and sends its request on the first connection that completes its
handshake.

**Test.** `TestReceiptCallsAvoidAPausedNode`.

**Cost.** A distant client opens a few more connections per call; not measured.
