# A purged bound stays in the stored watermarks

State: fixed

**Found by:** a model tester of deletions, and later by a search of the disks under random faults.

**How it showed:** In 4 of 86 trials with a hold beside a purged bound, the directory's tables had the key after `erased`. Later, adjacent bounds were deleted at different
times and became overdue. At `erased`, the nodes' files had each key up to 51 times, in `fleet/cluster` and its replaced versions.

**Cause:** A shard that lags ends a span of the watermarks at its bound. Each partial mark kept those spans for as long as receipts. The cluster record never lowers a
watermark, so it kept a step at a merged bound until the write that reported the deletion as erased.

**Fix:** A partial mark is written only while a hold exists, and its spans are widened to the bounds of holds. A marked bound merges only once the stored watermarks on its two
sides are equal. A round can still add a step during the merge, which 2 of 1,000 seeds showed. From cluster version 5, the shard then rises only to the higher side, and stays
there until every node has erased the replaced records.

These were rejected by reading. Lowering one side returns erased purges to `committed`. The limit without the wait spreads to each shard that takes over keys, so under a policy it might never end.

What is left, by reading: the marks of earlier releases stay until they expire, and the record of a node with a restored disk has the bounds of that time until its regression ends.

**Test:** `TestStoredWatermarksKeepNoDeletedBound`, `TestOverdueBoundsLeaveTheStoredWatermarks` and `TestDeletedBoundsLeaveEveryFileUnderRandomFaults` in `internal/simulation`.

**Cost:** Adjacent bounds that are already overdue, and were deleted at different times, go one after the other. Each takes the [system history](../purged-bounds.md#the-second-history)
and about 10 s: 4.5 hours with the defaults. In 2 of 2,000 seeds with a deadline of seconds, that delayed the last purge by over 35 s. The cluster record has a gated field.
