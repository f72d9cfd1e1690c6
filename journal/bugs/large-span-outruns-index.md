# After a promotion, merge or snapshot, a first scan can precede the index of a very large span

State: open

**Found by:** the fix of [the first scan after a restart or split](first-scan-outruns-index.md), in the engine. It was not run on real processes.

**How it showed:** If tombstones hide over about 8 million versions that a replica has not indexed yet, its first scans read those until the background has finished.
A follower does not wait for its index at all, so a read from it directly after a burst of deletes can do the same.

**Cause:** The index takes time in proportion to the hidden versions, about 0.2 s for each million, and only a start waits for all of it.

**Fix:** Waiting without a bound passes the test, and was not kept: by that rate, 50,000 pending deletes that hide 1,000 rows each would take a promotion to its limit of 10 s.
A fix needs an index of the latest state that does not read every hidden row.

**Test:** The expected failure `TestFirstScanAfterAPromotionDoesNotNeedTheBackground` in `internal/lsm`.
