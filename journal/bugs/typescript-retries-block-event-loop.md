# Unbounded unary calls block a TypeScript process's event loop

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** Two nodes paused for 10 s as a client began 25,000 puts. No timer of the process fired for about a minute, and nearly all puts
ended with an unknown outcome, after up to 121 s.

**Cause:** Until an endpoint's stream has had a response, each attempt is a unary call, without a bound. Each is cancelled after 4 s and repeated at
the next endpoint. A profile puts the blocked time outside JavaScript.

**Fix:** An endpoint has at most 1,024 unary attempts of the calls that its stream would carry. The others wait in the client, where cancelling them is cheap,
and use the stream once it is open. Cutoffs and probes do not queue.

**Test:** "an endpoint without an open stream gets no more unary calls than a node admits". In the reproduction all 25,000 puts succeeded within 11 s, and the
longest delay of the event loop was 890 ms.

**Cost:** Behind a proxy without streams, a client has 1,024 such calls in progress at an endpoint instead of 4,096.
