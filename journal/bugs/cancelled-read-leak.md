# Reads that reached their deadline leaked the response budget

State: fixed

A model tester of the clients let large reads time out. About one in 3,000 stayed charged, until the connection could read nothing of 2 KiB or more.

**Cause.** The charge ended when gRPC freed the message. gRPC drops a message without freeing it if the stream's cleanup was queued first.

**Fix.** gRPC cancels the stream's context before it queues that cleanup, so the sender releases the charge if the context has ended when `SendMsg` returns.
Unary methods are registered as streams to get that moment. Releasing whenever the context ends would be wrong: it also ends with the handler, while an unread
response is still queued. After 185,556 missed deadlines, no byte was charged.

**Test.** `TestDroppedResponseLeavesNoCharge`. The leak also made `TestClientThatDoesNotReadHoldsBoundedMemory` fail now and then: in two of three
series of up to 1,500 runs without the fix, and in none of 11,100 runs with it.

**Cost.** None.
