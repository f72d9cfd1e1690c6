# A reused buffer widened a prefix span

State: fixed

**Found** by a model tester of the clients. A loop that built two prefix spans from one buffer purged seven tenants.

**Cause.** `NewPrefixSpan` kept the caller's slice as the start, and copied the end.

**Fix.** It copies the prefix. `NewSpan` refers to both of its arguments, so it never makes a span that the caller did not build.

**Test.** `TestPrefixSpanCopiesItsPrefix`.

**Cost.** One allocation per span.
