# A forked Python process cannot use a client

State: partly fixed

- Group: Outages and crashes
- Trigger: A Python process forks while a `Client` is open
- Effect: The child cannot use any `Client`
- Workaround: Use `spawn` or `forkserver`

**Found** by a model tester of the clients. With a client open in the parent, the new client of each child timed out, hung or aborted.

**Cause.** The child inherits the locks of gRPC's core without its threads.

**Fix.** `Client()` in such a child raises `ClosedError` at once, and names `spawn` and `forkserver`. Making it work failed twice.
`GRPC_ENABLE_FORK_SUPPORT=1` made the children exit or abort. Closing the channels just before the fork left 3 of 12 children hanging, and
grpcio has no call that waits for its core to stop. Only a client without gRPC's core would work.

**Test.** `test_client_after_a_fork_is_refused_with_the_remedy`. `test_client_after_a_fork_works` is expected to fail.

**Cost.** None.
