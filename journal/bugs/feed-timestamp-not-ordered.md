# A client's write commits below a timestamp that it has received from its feed

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** One shard was 3 s ahead. A consumer's copy of an event committed about 3 s below that event, so a read had the copy without the
original.

**Cause:** Only writes, gets and scans raised the client's `after_timestamp`.

**Fix:** Each client also takes it from a feed's changes and resolved timestamps before it yields them, and the Go client from a receipt.
The other responses [followed later](received-commit-not-ordered.md).

**Test:** `TestFeedOrdersLaterWritesAfterItsTimestamps` in `client`, `test_feed_orders_later_writes_after_its_timestamps` in Python, and
`feed-failures.test.ts`.

**Cost:** One comparison for each event; not measured.
