# Receipts store the states that watermarks with keys used to show

## The problem

A purge's state was derived at each read, from watermarks that contain keys: the cluster record's and the repository's `cleared`. They were the only memory of
`erased`, so they could never fall. But a shard bound is a prefix of a row's key, and must leave with that row. Where two sides of a merged bound differed, the
key stayed until the lower side caught up. Each fix added a wait for that, and each wait was either too short (a false `erased`) or too long (a late one).
Four open bugs were of this kind, each with an expected-failure test.

## The rule

**A timestamp holds the state of all purges below it. Any other purge stores its state in its receipt. Stored spans can therefore be dropped.**

| State | Timestamp for all keys | Row of a purge above it |
|---|---|---|
| `erased` | The lowest watermark | `confirmed` |
| Has left the backups | `Attachment.cleared` | `left-backups` |
| Leaves them only with a held base | | `held-base` |

- **The attachment has no span.** The expirer keeps them in memory, writes the rows, and only then publishes two timestamps.
- **The cluster record keeps spans only at present shard bounds.** If it differs within a shard, the directory's leader writes the `confirmed` rows of that shard, and then **levels** it: all of it gets the lowest watermark.
  The write is conditional on the watermarks that the rows reflect. `leveled_spans` keeps the highest watermark for the whole shard, so an old disk is still detected.
  Leveling waits until no node's own files are below that, which the merge brings about. An absent node does not delay it, unless a hold made its shard lag before.
- **A damaged file delays only further erasure.** A report has second watermarks without the files whose age is only presumed: an absent table, and the unreadable part of a log that ends at its witness.

The main job writes and reads no further row: without a hold, an absent node or an overdue bound, no purge is above the timestamps. Under a legal hold with a repository,
each purge gets one more empty row.

## Options

| Option | Verdict |
|---|---|
| A row for every purge, and no stored span at all | Rejected by reading. It needs two more writes for each of 50 purges a second, and expiry by key of 130 million receipts instead of one range delete. |
| Each node syncs the number of each round, which then reveals an old disk | Rejected by reading. That is a synced write per node and second, which a full disk would stop. It also misses one old table on a current disk, which watermarks detect today. |
| Level in the write that records the merge | Would need no wait at all. The model refutes it: the source's files are still there, and count as an old disk. |
| Store which purges are **not** erased | Rejected by argument: a lost row would be a false `erased`. A lost positive row only returns a receipt to `committed`. |
| Date a damaged log by the cluster's watermark in `directory-cache` | My first plan. That file is not written when watermarks change, so in a quiet cluster it is arbitrarily old. |
| Ignore the unreadable part of every damaged log | Rejected: an old disk whose only old data is that part would pass. |

## The model

`TestLevelingModel` in `internal/directory/erasure` visits every state, up to 107,412 in a variant, of two shards that merge, limits of purged bounds, an absent node and an old disk. It has no clocks, no
multi-shard purge and no second merge; the simulation has the last. The design has no violation.

| Variant | Violation |
|---|---|
| No leveling, as before | The key stays while a node is absent. |
| No stored states | An erased purge is `committed` again. |
| No `leveled_spans` | An old disk has the rows of an erased purge. |
| No wait for the nodes' files; no condition on the write; no exemption of the absent node | An erased purge is `committed` again. |

The simulation's search for deleted bounds under random faults used to skip each bound that had been in the watermarks. From cluster version 7 it skips none.

## Interactions

| With | Effect, or test in `internal/simulation` |
|---|---|
| Merges | `TestLaterMergeKeepsNoWatermarkStepAtAPurgedBound`, `TestOverdueBoundsLeaveTheStoredWatermarks`. A merge compares its target with the watermarks before leveling. |
| Splits, moves | None: a split only adds a bound at which a step is permitted. |
| Cross-shard purges | A row is written only if the watermarks cover all parts of the receipt. |
| Erasure, absent nodes | `TestPurgeStaysErasedAfterItsShardIsLeveled`, `TestPurgedBoundIsErasedSoonAfterAnAbsentNodeReturns` |
| Old disks | `TestOldDiskIsRecordedInALeveledShard`, `TestDamagedDiskKeepsOtherPurgesErased` |
| Holds, backups | `TestBaseWithHeldHistoryKeepsNoPurgedBoundOnTheNodes`, `TestAttachmentKeepsNoWatermarkStepAtAMergedBound`, `TestReceiptLeavesTheBackupsBesideAHeldBase` |
| Restores | A restore lowers both maps, and no row is written during it. The ledger has none of these rows. |
| Recovery | A lost row returns its purge to `committed` until the next round or pass. Plans take precedence over every row. |
| Loads and undo | `undone` takes precedence. |
| Retention policies | The replacement of receipts reads the rows, and removes them with the receipt. |
| Full disks | If the system shards take no writes, the step stays and the purge of its bound waits. |
| Seals, feeds, roles, cutoffs | None: they read no watermark. |
| Mixed releases | Below cluster version 7 nothing is leveled, and the attachment has spans (`backup/cleared_spans.go`). Receipts need no migration: the first pass after the finalization writes the rows before it drops the spans (`TestFinalizationDropsTheSpansOfTheAttachment`). |

## On real processes

With this change, 0 of 56 trials had a purged bound in a file at `erased`. That is a weak check: 0.13.0 passes it too. The cost on the main job was not benchmarked.

## Not covered, by reading

- A purge whose receipt is published during a pass, hours after its commit, has no row. A list could show it as `erased` before the leveling and as `committed` after it. `GetPurge` writes the row itself.
- The replicas of a merged shard remember only in memory which record removed the step. If all of them restart right then, and another bound's erasure began between the merge and that record, the key can outlast `erased`.
- A repository that fails from before the finalization keeps its spans in the attachment until one pass of the expirer succeeds.
