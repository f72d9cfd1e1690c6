# A gRPC purge at a paused node got a late cutoff

State: fixed

**Found** by a model tester of the clients. A purge removed every message that was sent during a pause of 3 s.

**Cause.** The node cannot see how long a request lay in the network or in its socket's buffer.

**Fix.** As for [the queued purge](grpc-queued-cutoff.md): the caller must send a cutoff.

**Test.** `TestRangeDeleteWithoutACutoffIsRefused`, for unary calls and streams.

**Cost.** That of the queued purge.
