# A request without a fence can still take effect after its caller has gone

State: open

Found by the model that fixed [the abandoned purge with a seal](bug-abandoned-sealed-purge.md), by reading.

A Go client of an earlier release sends a purge with a seal on a stream, without a fence. If the node is paused before it reads the
request, and the caller gives up, the node later fixes a fence itself. It then seals the span, and removes the rows written after a
`seal remove`. A unary call without a fence is dropped if its cancellation arrives while the node fixes the fence, which is a race.

The node cannot tell this request from a new one: the stream has no cancellation, and the request says nothing of the cluster's state.
`id.timestamp` was considered as a fence. It comes from the client's clock, so one that is ahead defeats it, and one that is behind would
be refused for minutes after each removal in the shard. Upgrading the client ends the problem.

**Test.** `TestAbandonedSealedPurgeKeepsLaterRows/before_the_start/unfenced`, expected to fail.
