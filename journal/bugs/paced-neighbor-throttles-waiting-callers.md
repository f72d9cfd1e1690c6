# One paced node lets the others throttle waiting callers too

State: open

- Group: Slow operations
- Trigger: A few hundred callers each wait for their response, and one node stays paced after a common attempt
- Effect: Their rate falls to as little as a third, for up to 8 s
- Workaround: Keep more calls in flight, or set `--cycle-interval` to 0

**Found by:** a model developer, who compared `BenchmarkOperations` with 0.13.0. [The journal](../pacing-and-waiting-callers.md) has the trace, and a fix that was withdrawn.

**Test:** `TestRateThatAPacedNeighborHasLoweredStartsNoPacing` in `internal/env/osenv` is expected to fail.
