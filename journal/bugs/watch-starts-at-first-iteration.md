# A feed that starts "now" starts at its first iteration

State: fixed

**Found by:** a model tester of earlier leads.

**How it showed:** A Python program called `watch`, built a copy by a scan, and then read the feed. It missed the purge and the put in between, so the
copy kept a purged row. TypeScript missed a put likewise.

**Cause:** `watch` returns a generator, which sends its request when it is first iterated. By reading, the Go client's iterator does the same.

**Fix:** Python's `watch` reads the first event before it returns, and raises a failure at the first iteration as before.

In asyncio and TypeScript the call cannot block. It requests the start at once, but the client's next call can overtake that request. So the start is lowered to
the timestamp of each latest read and each write of the feed's span that the client begins after the call, and ends before the first iteration. A copy from such
a scan is therefore complete. Another client's write during the start's round trip can still precede it: without waiting or trusting a clock, a caller cannot
name a timestamp below that write. The first event gives the start. Go's iterator is documented to start at its first event, and is unchanged.

Holding back the client's other calls until the start is fixed was rejected by argument: one unavailable shard of a wide feed would stop them all.

**Test:** `test_feed_starts_at_the_call`, `test_asynchronous_feed_starts_before_a_call_that_overtakes_it`, and "a feed starts before a later scan of its client"
in TypeScript. The reproduction misses no event.

**Cost:** Python's `watch` without `from_timestamp` blocks for a round trip, or for `timeout` during an outage. The other two open one more stream at the start.
