# Unbounded unary calls block a TypeScript process's event loop

State: open

**Found by:** a model tester of the clients.

**How it showed:** Two nodes paused for 10 s as a client began 25,000 puts. No timer of the process fired for about a minute, and nearly all puts
ended with an unknown outcome, after up to 121 s.

**Cause:** Until an endpoint's stream has had a response, each attempt is a unary call, without a bound. Each is cancelled after 4 s and repeated at
the next endpoint. A profile puts the blocked time outside JavaScript.

**Fix:** None was tried. Attempts could wait for a stream that is opening, and an endpoint's unary calls be bounded.

**Test:** The expected failure "an endpoint without an open stream gets no more unary calls than a node admits" in `clients/typescript`. It counts the
calls, and does not time the loop.
