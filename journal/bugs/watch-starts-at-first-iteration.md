# A feed that starts "now" starts at its first iteration

State: open

**Found by:** a model tester of earlier leads.

**How it showed:** A Python program called `watch`, built a copy by a scan, and then read the feed. It missed the purge and the put in between, so the
copy kept a purged row. TypeScript missed a put likewise.

**Cause:** `watch` returns a generator, which sends its request when it is first iterated. By reading, the Go client's iterator does the same.

**Fix:** None was tried. The call could fix the start where it may block.

**Test:** The expected failure `test_feed_starts_at_the_call` in `clients/python`.
