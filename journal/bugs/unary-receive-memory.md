# Large unary requests were buffered without limit

State: fixed

A model tester of the server's guards sent 150 calls of 8 MiB on one connection. A node with `--memory 256MiB` reached 1.5 to 2 GiB, also for the
health checks of a user without a role.

**Cause.** Guards were attached per method. Only `Write` waited for its turn to receive, and gRPC decodes a unary request before any interceptor runs.

**Fix.** Each service lists its methods in a `guard.Methods`, and registering one without an entry panics. The wrapper authorizes first, then receives two unary requests
per connection at a time, and applies the method's size limit. The server of a starting node has the same wrapper. Streams cannot take turns, because an
idle one would keep its turn, so those beyond a connection's first two end when it overflows. The same load peaks at 138 MiB.

**Tests.** `TestEveryMethodAuthorizesBeforeItReceives`, `TestEveryUnaryMethodWaitsForItsTurnToReceive` and `TestOverflowEndsTheExtraStreamsOfAConnection`.

**Cost.** A small call waits behind two large ones of its own connection. Speed was not measured.
