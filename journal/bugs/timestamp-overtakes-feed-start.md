# In TypeScript and asyncio, `getTimestamp` overtakes the start of an earlier feed

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** A program called `watch`, then `getTimestamp`, and scanned the span at the result. That was below the feed's start, so the puts between the two
were in neither. TypeScript lacked rows in 24 of 60 rounds, and asyncio in 7 of 60.

**Cause:** The [wait for a feed's start](watch-starts-at-first-iteration.md) covered only writes and latest reads. It also compared a stamped put by its placeholder,
so a put did not wait for a feed whose span had only its final key.

**Fix:** `getTimestamp` waits for the starts of the earlier feeds of its spans. Their shards have then [committed the start](scan-after-watch-misses-write.md), so no
clock can put the result below it. The wait counts towards the cutoff timeout, because the result may become a purge's cutoff. A purge's own cutoff does not wait.
A stamped put waits for the feeds of every key that it could get.

**Test:** `test_timestamp_waits_for_the_start_of_an_earlier_feed`, `test_cutoff_timeout_includes_the_wait_for_a_feed` and
`test_stamped_put_is_in_an_earlier_feed_of_its_final_key` in Python, and their counterparts in `call-order.test.ts`. The reproduction lacks no row in 40 rounds.

**Cost:** `getTimestamp` fails with `CUTOFF_TIMEOUT` if an earlier feed of its spans needs longer than that timeout to start. With the default of 250 ms, none of
eight asyncio calls did behind a feed of 500 shards.
