# A feed on a slow link repeats one response for ever

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** Through connections of 500 kB/s, the Go, Python and TypeScript feeds received 118 MB in 75 s, but neither a put of 4 MiB, nor the
purge after it, nor an error. A scan read that row in 8.5 s. At 125 kB/s, a backlog of 4,000 small rows repeated likewise.

**Cause:** Each client cancels a stream once a whole message has taken 6 s, however many of its bytes have arrived, and resumes from its resolved
timestamp. The node's pages grow to 1 MiB again at any consumer's rate.

**Fix:** In all three clients, the timeout doubles after each stream that has begun, and has then timed out without advancing the feed. It is reset after a
stream that has advanced. gRPC does not show a partly received message, so arriving bytes cannot restart it.

**Test:** `TestFeedReceivesALargePutOnASlowLink` in `client`, `test_feed_waits_longer_for_a_response_that_has_timed_out`, and its counterpart in TypeScript.

**Cost:** Before the timeout fits, the cancelled streams take up to twice the response's time. Such a feed notices a silent node later.
