# The servers load rows, and a row keeps its origin

## Problem

`import` wrote each row as an ordinary put, so the row got a new timestamp. A purge whose cutoff was already fixed then missed it, and
the client had to find and roll back its own writes. Ten entries in the list of bugs came from that rollback, and each patch added a field
to `if_not_purged`. Two failures needed no fault: 30-day retention removed none of a migrated tenant's overdue rows, and restoring the rows of
one purge also restored those of a later one.

## Options

| Option | Result |
|---|---|
| Keep patching the rollback | A killed client rolls nothing back. |
| Write each row at its original timestamp | Reads that were served change. Replicas drop old deletions at different times, so they would disagree. |
| Ship prepared tables | They need the same rule, and a second replication path with its own snapshots, splits and erasure. |
| Lock the span for the import | Purges stop meanwhile, and later retention still needs the original time. |
| **Two timestamps for a loaded version, and a filter on the leader** | Chosen. Reads compare the commit, and cutoffs the origin. |

The ordinary log is fast enough. Before this change, five nodes on ten cores of a busy machine stored 1.5 million rows of 220 bytes on tmpfs at
42,000 to 53,000 rows/s through `import`, and at 161,000 to 317,000 as sorted batches of 1,000.

[Architecture](../docs/internals/architecture.md#a-load) describes the mechanism.

## The rules

A model of one key and one replica came first: 158,389,567 states in six scenarios, without Raft, seals or splits. Each of its 26 rules has a
counterexample without it. Those are now tests: three in `internal/lsm/loaded_versions_test.go`, and the others under the rule's name in
`internal/simulation/load_rules_test.go`.

We removed 19 of the rules from the product, one at a time. Each failed its own test. The last column is the first of 400 seeds, all with loads, that also failed.

| Rule | Says | Seed |
|---|---|---|
| `originIsClamped` | An origin is at most the as-of time. | 12 |
| `higherOriginReplacesRow`, `lowerOriginKeepsRow` | The highest origin wins. | 9, 9 |
| `filterUsesTombstones`, `filterUsesReceipts` | Purges above the GC threshold and [a restore](bugs/held-load-ignores-undone-purge.md) come from tombstones, and the others from receipts. | 2, 23 |
| `filterWaitsForReceipts`, `filterRefusesExpiredReceipts` | Those receipts must be published and unexpired. | none |
| `filterReadsShadowedDeletes` | A point delete counts even below a newer put. | 346 |
| `filterRefusesLostDeletes` | The delete threshold must not be above the as-of time. | 379 |
| `undonePurgeRaisesDeleteHorizon` | Nor may the cutoff of an undone purge, as far as the GC threshold has passed it. | none |
| `undoMarksReceiptFirst` | Only an undone purge can be exempt. | none |
| `proposalChecksThreshold`, `entryWatermarkIsFilterTimestamp` | A logged value counts for erasure from the filter's timestamp. | none |
| `applyChecksThreshold` | Apply needs all history above that timestamp. | none |
| `applyChecksVersions`, `applyChecksTombstones`, `applyChecksPreparedWrites` | A key that has changed since is filtered again. | 11, 40, 11 |
| `jobPinsDeletes`, `jobPinsOnlyDeletes` | A job keeps point deletes, and no value. | 40, 9 |

So random seeds missed seven of the 19. Those need a delay of a whole history at one step, an expired receipt or a wrong caller.

## Files without an as-of time

Such a file was read at an unknown time between a row's own timestamp and the start of the load. A row is loaded only if its key is absent and
every time in that interval would load it. We added this to the model as four checks: known purges, known point deletes, expired receipts and
forgotten point deletes. 49,867,425 states in four scenarios pass, and removing any check gives a counterexample.

Every shard's delete threshold rises from its first second, so by that alone each shard "may have forgotten" a point delete, and no plain file would load
into a new cluster. Each shard therefore records its first point delete and its first range delete. Shards from older formats count as having had both.

A load with an as-of time does not use those records. Whether it stops then depends only on the age of the file, not on what other tenants did in its shards.

## Smaller decisions

| Decision | Reason |
|---|---|
| A chunk has no request ID. | It is idempotent. A retry may count its own rows as superseded. A [fence](bugs/delayed-load-after-seal.md) stops abandoned attempts. |
| A job is part of the GC policy, and expires by wall clocks. | Splits inherit it for free. A job that ends early causes a refusal, never a wrong row. |
| A leader waits for the publication of receipts once per history, for all its replicas. | That wait visits every shard, which is too much for each chunk. |
| A purge is exempt by its request ID, and a point delete by its timestamp and key. | Purges of different shards can share a commit timestamp. |
| The `undone` mark never expires. | Receipts expire by the timestamps of their rows. One that a new leader publishes again could outlast its mark, and be reported erased. |

## Wrong guesses

- The first design let a job keep every point delete. The model showed that compaction drops one that a purge hides, which matters once that purge is undone.
- Both clients raised a cutoff before 2020 to the start of 2020, because no row could be older. With origins, ten-year retention would have removed rows of eight
  years. The bound is now 1971.
- The first lookup of receipts ignored the keys of a named batch, so its rows returned once the point deletes had left the history. A scripted test found that.
- A successor first applied inherited receipts only up to the filter's timestamp. A purge that a recovery gave up can have a higher one.

## Limits

A recovery can lose the directory's `undone` mark, so each shard [records its last 256 undone purges](bugs/recovered-directory-loses-names.md#a-lost-undone-mark) too.

## The steps in detail

1. **Filter.** A worker reads the keys at the shard's latest timestamp *S*, which is at or above the as-of time. It omits the rows that are sealed,
   purged, deleted or superseded. Tombstones at or below the GC threshold may be gone, so receipts replace them. Those need the directory and,
   once per history, a leader for every shard, to show that all are published. A load within the history needs neither, unless the cluster has a predecessor.
2. **Log.** The leader logs the remaining rows, unless its GC threshold has passed *S*. The entry's erasure watermark is *S*.
3. **Apply.** Each replica stores the rows at the entry's timestamp, with their origins. It skips a key that is sealed, or has a prepared write, or a version or
   tombstone above *S*. The leader filters those rows again.
