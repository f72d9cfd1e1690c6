# A feed that cannot start stops other calls of an asyncio client

State: fixed

**Found by:** a model tester of the fixes for the clients. No release had the bug.

**How it showed:** One shard of a feed had no quorum. 100 puts to its healthy shard then took 29 s, and so did one outside its span, even after the feed was
closed.

**Cause:** The calls of a span [wait for its feed's start](watch-starts-at-first-iteration.md), each on one of the 64 threads. Closing the feed did not release
them.

**Fix:** A call that must wait leaves its thread before it has sent a read or a write, waits on the event loop, and runs again. Closing a feed releases the calls,
also before its first iteration; TypeScript's `return` had the same defect. The wait stays, because without it a copy silently misses changes.

**Test:** `test_calls_that_wait_for_a_feed_delay_no_other_key`, `test_closed_feed_releases_the_calls_that_wait_for_its_start`, and its counterparts in TypeScript.

**Cost:** A call that waits builds its request twice.
