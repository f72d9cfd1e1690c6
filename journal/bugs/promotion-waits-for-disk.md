# A promotion and a merge waited for the visibility index

State: fixed

**Found by:** a model tester of the fixes for the visibility index. No release had the bug.

**How it showed:** With 10,000 range deletes over 6,000,000 rows, and 4 ms for each read, a promotion took 13 s instead of 2. Without a slow disk, the end of a
merge paused its source for 1.5 s instead of 20 ms.

**Cause:** The fix for [first scans](first-scan-outruns-index.md) made them wait for 512 steps for each tombstone instead of 16. Steps bound neither bytes nor
time.

**Fix:** The longer wait and the merge's pass are undone. The promotion then took 2.5 s, and no put of the merge's source took 500 ms. With the shorter wait
alone the merge still paused it for 1.4 s, and with its pass in the background for 0.75 s.

With 50,000 range deletes on that disk, release 0.10.0 took 10.5 s too, and this does not change that.

**Test:** `TestOnlyAStartIndexesWithoutABound` in `internal/lsm` has the earlier bound. Only the reproduction covers the merge.

**Cost:** [First scans after a promotion or a merge](large-span-outruns-index.md) are slow again if each tombstone hides many rows.
