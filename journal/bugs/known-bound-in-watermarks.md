# A purged bound stays in the stored watermarks

State: fixed

**Found by:** a model tester of deletions.

**How it showed:** In 4 of 86 trials with a hold beside a purged bound, the directory's tables had the key after `erased`.

**Cause:** A shard that lags ends a span of the watermarks at its bound, and each partial mark kept those spans for as long as receipts.

**Fix:** A partial mark is written only while a hold exists, and its spans are widened to the bounds of holds. What is left: the marks of earlier releases stay until
they expire. And by reading, if the watermarks on the two sides of a bound still differ at its merge, `fleet/cluster` has the key until the purge is erased, and its
replaced versions for up to one more erasure deadline. Lowering one side would return erased purges to `committed`.

**Test:** `TestStoredWatermarksKeepNoDeletedBound` in `internal/simulation`. Five
attempts with a lagging node did not show the key in `fleet/cluster`.

**Cost:** Receipts expire later while a shard between the same bounds of holds lags. Not measured.
