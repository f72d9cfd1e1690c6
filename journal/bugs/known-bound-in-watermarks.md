# A purged bound stays in the stored watermarks

State: partly fixed

**Found by:** a model tester of deletions, and later by a search of the disks under random faults.

**How it showed:** In 4 of 86 trials with a hold beside a purged bound, the directory's tables had the key after `erased`. Later, adjacent bounds were deleted at different
times and became overdue. At `erased`, the nodes' files had each key up to 51 times, in `fleet/cluster` and its replaced versions.

**Cause:** A shard that lags ends a span of the watermarks at its bound. Each partial mark kept those spans for as long as receipts. The cluster record never lowers a
watermark, so it kept a step at a merged bound until the write that reported the deletion as erased.

**Fix:** A partial mark [has no key](released-hold-keeps-key.md). Nor has [the record of a restored disk](regressed-watermarks-keep-bound.md). The step in the cluster record remains.

An attempt removed it. A marked bound merged only once its two sides were equal, and a step that a round added meanwhile held the shard until the replaced records were erased.
No file then had a key in 2,000 seeds. But overdue bounds went one after the other, each in a system history, and three seeds missed their progress timeout, so it was undone.
Lowering one side would return erased purges to `committed`.

By reading, other variants fail likewise. Raising the lower side reports the previous bound as erased, so it must wait for that bound's records. Giving adjacent marked shards one limit
prevents only the steps that arise after both deletions. Left to try: keep the state `erased` in each receipt's rows, so that a side can be lowered.

**Test:** `TestStoredWatermarksKeepNoDeletedBound` in `internal/simulation`, and `TestOverdueBoundsLeaveTheStoredWatermarks`, which is expected to fail.

**Cost:** Receipts expire later while a shard between the same bounds of holds lags. Not measured.

**Seen again:** A model tester's rerun of the first reproduction had the key in the cluster's record in 4 of 80 trials (0.9.0: 4 of 86), until about 20 s after `erased`.
One bound beside a hold suffices, without a fault or a late erasure. The expected failure covers only the other trigger.
