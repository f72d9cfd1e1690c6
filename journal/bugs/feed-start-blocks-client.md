# A feed that cannot start stops other calls of an asyncio client

State: partly fixed

**Found by:** a model tester of the fixes for the clients. No release had the bug.

**How it showed:** One shard of a feed had no quorum. 100 puts to its healthy shard then took 29 s, and so did one outside its span, even after the feed was
closed.

**Cause:** The calls of a span [wait for its feed's start](watch-starts-at-first-iteration.md), each on one of the 64 threads. Closing the feed did not release
them.

**Fix:** Closing a feed that has been iterated releases them, as an abort does in TypeScript. While it is open, 64 waiting calls still take every thread; they
would have to wait on the event loop. The wait stays, because without it a copy silently misses changes.

**Test:** `test_closed_feed_releases_the_calls_that_wait_for_its_start`, and the expected failure `test_calls_that_wait_for_a_feed_delay_no_other_key`.

**Cost:** None.
