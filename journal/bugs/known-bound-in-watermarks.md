# A purged bound stays in the stored watermarks

State: fixed

**Found by:** a model tester of deletions, and later by a search of the disks under random faults.

**How it showed:** In 4 of 86 trials with a hold beside a purged bound, the directory's tables had the key after `erased`. Later, adjacent bounds were deleted at different
times and became overdue. At `erased`, the nodes' files had each key up to 51 times, in `fleet/cluster` and its replaced versions.

A rerun on 0.12.0 had the key in the cluster record in 4 of 80 trials, until about 20 s after `erased`, with one bound beside a hold and no fault.

**Cause:** A shard that lags ends a span of the watermarks at its bound. Each partial mark kept those spans for as long as receipts. The cluster record never lowers a
watermark, so it keeps a step at a merged bound until a round raises the lower side. The nodes erased the directory only through the time of the merge, so
a record that was replaced even a second later kept the key.

**Fix:** A partial mark [has no key](released-hold-keeps-key.md). Nor has [the record of a restored disk](regressed-watermarks-keep-bound.md).
While the watermarks differ within the merged shard and are all below the purge, its replicas wait. They then ask for an erasure through the record that levelled them.
Only the limit of an earlier purge can prevent that round, so the waits form no cycle.

| Simulation, one bound beside a hold in a new cluster | Runs with the key at `erased`, before | After | Slowest erasure, before | After |
|---|---|---|---|---|
| History of 1 to 5 s, deadline of 40 s | 8 of 200 | 0 | 36.9 s | 36.9 s |
| History of 3 to 6 s, deadline of 20 s | 9 of 100 | 0 | 19.7 s | 19.7 s |
| One node or all restart near the merge, deadline of 60 s | 29 of 200 | 0 | 51.8 s | 51.8 s |

On real processes, 3 of 80 trials had the key before, and 0 of 80 after.

**What remained,** until [receipts stored their states](../stored-receipt-states.md) in cluster version 7. That closed the first three, and narrowed the last:

- Adjacent bounds that were deleted at different times and are overdue. Part of the merged shard is then already past the earlier purge, so its replicas do not wait.
  An attempt held each shard until its replaced records were erased. No file then had a key in 2,000 seeds. But overdue bounds went one after the other, each in a system history,
  and three seeds missed their progress timeout, so it was undone. Lowering one side would return erased purges to `committed`.
- With a repository, the expirer copies the step to `Attachment.cleared` if the lagging shard is behind the oldest file, and replaces it only in its next pass: 6 of 30 seeds.
  An attempt copied only the lowest watermark, which left no key. But one hold or absent node would then make all later receipts name the repository, so it was undone.
  Waiting for the next pass would let a failing repository delay `erased`.
- One bound, if the merged shard [merges again](later-merge-keeps-bound.md) with one that is past the purge while a node is down.
- By reading, the replicas remember the levelling record only in memory, so the key can stay if all of them restart between that record and their next report.

**Test:** `TestStoredWatermarksKeepNoDeletedBound`, `TestWatermarkStepAtAMergedBoundIsErasedBeforeItsPurge`, `TestOverdueBoundsLeaveTheStoredWatermarks` and
`TestAttachmentKeepsNoWatermarkStepAtAMergedBound` in `internal/simulation`.

**Cost:** If the merged shard has a step, the system history starts only after the round that levels it. The mean time of erasure in the runs above changed by less than 0.2 s.
If an absent node keeps the step, that whole history follows its return, and [the erasure can be late](absent-node-delays-erasure.md): 26 to 28 s more with `--history 20s`, and by calculation 4.5 hours with the defaults.
Receipts expire later while a shard between the same bounds of holds lags; that was not measured. No format changes.
