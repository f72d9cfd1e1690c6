# A recovery's plan is trimmed to the IDs of its given-up purges

## The problem

Every node kept every plan for ever, with all shard bounds of its time, because `given_up` was computed from them at each read. A bound that was purged later
[stayed in the file `recovery`](bugs/recovery-plan-keeps-bound.md) after `erased`, and [the answer to a join grew](bugs/recovery-plans-block-joins.md) by all bounds with each recovery.

## The rule

From cluster version 7, each node by itself replaces a plan's shards by the IDs of the purges that it gave up. There is no protocol: both forms give each receipt the same state, so nodes may differ.

1. It waits until no receipt from before the plan can be added: no take-over or restore is pending, and every shard has published its receipts.
2. For the last plan it also waits until no log is older than the plan, and its own replicas are beyond it. Until then the plan has to discard replicas and commit entries.
3. It reads the receipts that the plan can have given up, and rewrites `IDENTITY` and `recovery`. The running process keeps the full plan in memory.

Until then the node reports no purged bound as erased. A purge that had no receipt at the trimming, because it had expired or was lost, counts as given up if any shard's log ended before it.

A plan stays whole while a shard is lost, if a shard had evicted IDs of undone purges, if it has lineages of format version 5, if it gave up over 10,000 purges, or if a hold has kept a doubtful receipt past
the expiry of later ones. Erasure does not wait for such a plan.

## Options

| Option | Verdict |
|---|---|
| Write `given_up` into the receipts' rows, and drop the shards | Rejected by argument. The next recovery can lose those rows, and the purge would then be `erased` although its rows are readable. |
| Write a row for each purge that was **kept**, and give up all others of that time | Safe, but every reader of a plan would need a lookup, and an idle shard makes that time half an hour, or 90,000 purges. |
| The directory's leader trims, and distributes the result | Needs a protocol and a setting of unbounded size. Each node already reads these receipts once, for `status`. |
| The IDs in the plan | Chosen. They are as durable as the plan was, and every reader stays synchronous. |

## The model

`TestTrimmedPlanGivesUpTheSamePurges` in `internal/recovery` runs the real code on all 1,600 plans of two shards with each log end, gap and list, 30 purges, and 16 states of expiry.
It found one mistake in my first version: a held receipt below the expiry bound, whose ID ends like an unresolved purge's, turned `given_up`. The trimming now reads those too.

## Interactions

| With | Effect, or test |
|---|---|
| Erasure, merges | `TestPlanOfARecoveryKeepsNoDeletedBound`, `TestBoundThatWasPurgedBeforeARecoveryLeavesItsPlan`. A bound that was purged before the recovery waits until the erasure has passed the recovery, which can be late by the time between the two. |
| Recovery, named purges | `TestPurgesKeepTheirStatesWhenPlansAreTrimmed`. A trimmed plan is never delivered: a disk that is still frozen for it must be emptied. |
| Joins | `TestAnswerToAJoinDoesNotGrowWithEachRecovery`; on real processes, `TestPurgedBoundLeavesThePlansOfMembersAndOfAJoinedNode` |
| Cross-shard purges | The wait for receipts includes those that are decided but unresolved. |
| Backups, restores | A take-over precedes the trimming, so a repository that refuses it delays the erasure of bounds. If a predecessor's repository is attached afterwards, every span needs a new base (untested). |
| Undo | The plan keeps its undone IDs. |
| Old disks | An old disk has the full plan, and trims it again before its regression ends (`TestOldDiskWithAWholePlanKeepsNoBoundAfterItsErasure`). A service whose rows precede a plan that its node has trimmed refuses to start (untested). |
| Full disks | The write uses the ballast, as a freeze does. After a failure the next period repeats it. |
| Splits, moves, holds, seals, loads, feeds, roles | None: they read only the plan's members, timestamps and roles, which stay. |
| Mixed releases | Nothing is trimmed below cluster version 7. The plans of earlier releases are trimmed after the finalization. |
