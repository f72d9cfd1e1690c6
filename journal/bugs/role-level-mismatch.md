# An escaped path skipped the role check, and monitors could list nodes

State: fixed

A model tester of the server's guards read the console's files without a role, through `/grpc.reflection./%2e%2e/console.js`. The role `monitor` could also
run `node list` and `shard list`, which the manual gives to `admin`.

**Cause.** One table of prefixes served gRPC methods and decoded HTTP paths, while the router used the escaped path.

**Fix.** Methods are looked up by their exact name, and an HTTP request by the pattern of the handler that will serve it. The lists of `Fleet` need `admin`.

**Tests.** `TestPageNeedsTheLevelOfItsHandler` and `TestMethodLevelsMatchTheManual`.

**Cost.** A monitor's script that runs `node list`, `shard list` or `upgrade status` needs `admin`, or `status`.
