# A purge on a stream without credit got a late cutoff

State: fixed

**Found** by a model tester of related call paths. Behind unread responses, a purge got its cutoff after 2.5 s.

**Cause.** The node started the 250 ms only when the stream had credit again.

**Fix.** As for [the queued purge](grpc-queued-cutoff.md): the caller must send a cutoff.

**Test.** `TestRangeDeleteWithoutACutoffIsRefused`, for unary calls and streams.

**Cost.** That of the queued purge.
