# A feed that starts "now" starts at its first iteration

State: fixed

**Found by:** a model tester of earlier leads.

**How it showed:** A Python program called `watch`, built a copy by a scan, and then read the feed. It missed the purge and the put in between, so the
copy kept a purged row. TypeScript missed a put likewise.

**Cause:** `watch` returns a generator, which sends its request when it is first iterated. By reading, the Go client's iterator does the same.

**Fix:** Python's `watch` reads the first event before it returns, and raises a failure at the first iteration as before.

In asyncio and TypeScript the call cannot block. It requests the start at once, and the client's later writes and latest reads of the span wait for that. A copy
from such a scan is complete since two further fixes, of [latest reads](scan-after-watch-misses-write.md) and of [timestamps](timestamp-overtakes-feed-start.md).
Another client's write during the start's round trip can still precede it: without waiting or trusting a clock, a caller
cannot name a timestamp below that write. The first event gives the start. Go's iterator is documented to start at its first event, and is unchanged.

The first fix let those calls pass, and lowered the start to their timestamps. A model tester showed that a get on an idle shard then made a wider feed replay
20 s of earlier changes, and that 10,000 calls of `watch` took quadratic time in TypeScript.

**Test:** `test_feed_starts_at_the_call`, `test_asynchronous_feed_starts_before_a_call_that_overtakes_it`,
`test_read_of_an_idle_shard_does_not_lower_the_start_of_a_feed`, and "a feed starts before a later scan of its client" in TypeScript. The reproduction misses no
event.

**Cost:** Python's `watch` without `from_timestamp` blocks for a round trip, or for `timeout` during an outage of one of its shards. In the other two, the calls
of its span wait as long, and the start takes one more stream.
