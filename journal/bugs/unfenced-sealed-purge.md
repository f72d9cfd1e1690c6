# A request without a fence can still take effect after its caller has gone

State: fixed

Found by the model that fixed [the abandoned purge with a seal](abandoned-sealed-purge.md), by reading.

A Go client of an earlier release sends a purge with a seal on a stream, without a fence. If the node was paused before it read the
request, and the caller gave up, the node later fixed a fence itself. It then sealed the span, and removed the rows written after a
`seal remove`.

**First attempt, removed.**

- The node's own fence for seals is at most `id.timestamp`, which every released client sets when it sends the request. A lower fence can only
  refuse more. A refused purge gets `ABORTED`, and a caller that is still there repeats it with a new ID.
- `CreateSeal` and `RemoveSeal` keep their ID in a retry, so only the first attempt that reaches the home shard has that limit.
- A purge on a stream is dropped if the stream has ended once the fence is fixed, as a unary call already was.

**What that left.** The node has not yet seen its caller go, and one of these holds: the request has no ID; the caller's clock is ahead by more than
the time from its request to the later change; two attempts of one `CreateSeal` or `RemoveSeal` were both delayed; or it is a change of holds,
roles, settings or placement, which has no timestamp.

**Why no node can serve such a request.** In one run, a request is sent, delayed and abandoned, and then another call changes the same object. In a second run,
that other call comes first, and a caller whose clock is correct then sends the same bytes and waits. Up to the node's answer, it receives the same
messages at the same times in both runs, because the cancellation can be delayed as long as the request, and a call on a stream has none. It must apply
the request in the second run, unless it refuses requests without a fence, which breaks the released clients. A demand for a retry only moves the
problem, because those clients repeat no value of the answer, so a delayed retry looks like a new one.

**Fix.** Nodes [refuse every change without a fence](../required-fences-and-claims.md).

**Tests.** `TestAbandonedSealedPurgeKeepsLaterRows` and `TestChangeOfSealsWithoutAFenceIsRefused` in `internal/simulation`, and `TestChangeWithoutAFenceIsRefused` in `internal/server`.
