# Commands used HTTPS_PROXY

State: fixed

**Found** by a model reviewer of the changelog. `put` failed beside a proxy that could not reach the nodes.

**Cause.** The Go client's streams connect directly, but its unary gRPC calls took the proxy from the environment.

**Fix.** They use it only if the streams do, with `UsesGRPCStream` or `DialOptions`.

**Test.** `TestCommandsIgnoreHTTPSProxy`.

**Cost.** None.
