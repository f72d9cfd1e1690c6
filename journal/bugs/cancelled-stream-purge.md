# A purge without a fence took effect after its half-closed stream was cancelled

State: fixed

**Found by:** a model that restored the cancellation in `TestUnfencedPurgeIsDroppedOnceItsStreamHasEnded`.

**How it showed:** A gRPC caller sent [a purge with a seal and no fence](unfenced-sealed-purge.md), half-closed its stream, and cancelled it while the shard had no quorum. The node later sealed and purged the span.

**Cause:** The node learned of a cancellation only from its next read of the stream, and reads none that is half-closed or has no credit.

**Fix:** It also asks the stream's context.

**The earlier failure of the test** had another cause, a race in the test. With up to 28 copies on two cores it failed in 3 of about 700 runs. In both traced failures,
the cancellation reached the node 0.8 s after `cancel` had returned, and 0.1 and 0.3 s after the quorum was back. The test now makes another call on the same connection first,
which the node reads after the cancellation. It then passed 576 of 576 cancellations, with 24 copies on two cores.

**Test:** That test, with a cancellation, a cancellation after a half-close, and a malformed message. Only the second failed without the fix.

**Cost:** None.

Nodes now [refuse such a purge](../required-fences-and-claims.md), so that code and its test are gone.
