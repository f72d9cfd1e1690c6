# A scan can lack the index of a span whose tombstones hide many rows

State: open

- Group: Slow operations
- Trigger: Each of many range deletes hides over 16 versions, and a replica has not indexed them at its promotion, merge, snapshot or replay; or an index nearly fills its budget
- Effect: The first scans, or those of old timestamps, are over 10 times slower
- Workaround: The background indexes the span; raise `--memory` for old timestamps

**Found by:** the fix of [the first scan after a restart or split](first-scan-outruns-index.md), in the engine. A model tester of that fix showed the last two
cases on real processes.

**How it showed:** After a burst of deletes, a promotion, a merge or a snapshot, if each tombstone hides over about 16 versions, the first scans read those
until the background has finished. A follower does not wait for its index at all, nor by reading for the tombstones that it replays at a start: its first scan
took 270 ms instead of 0.4 in one of three runs. An index above three quarters of its budget loses its oldest history, and scans of that time stayed 27 times
slower.

**Cause:** The index takes time in proportion to the hidden versions, about 0.2 s for each million from memory, and only a start waits for all of it.

**Fix:** Waiting longer passes the test, and [took a promotion beyond its 10 s](promotion-waits-for-disk.md). A fix needs an index of the latest state that does
not read every hidden row.

**Test:** The expected failure `TestFirstScanAfterAPromotionDoesNotNeedTheBackground` in `internal/lsm`. It does not cover followers or lost history.
