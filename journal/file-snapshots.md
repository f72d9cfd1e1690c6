# Snapshots as table files

## Problem

A snapshot merged all runs at the sender, and the receiver decoded and indexed every row: 130 MB/s and 15 CPU s per GB. A node of 200 GB took half an hour to refill.
That kept shards small, and small shards cost a log entry, a cold visit and a timer each: 8 shards per node instead of 75 gave 1.2 to 1.6 times the rows per core.

## Design

The receiver gets the sender's **checkpoint as it is**: the runs, their garbage, the tombstones that hide it, and the three watermarks. It is then in the state of a restarted sender, so no rule of the engine is new.
The time windows survive a move.

| Question | Choice | Rejected |
|---|---|---|
| The unit | Each block that the table uses, at its offset. Holes stay holes. | The file's bytes: a revision that is not trimmed yet has erased rows, and a later one may be half written. |
| The ID | The receiver seeds each checksum with its own. | Keeping it: two replicas would revise one ID differently, and a block of a recycled file could verify. It would save one CRC pass. |
| Corruption | Both ends verify each block against the sender's checksum, and the receiver counts the bytes against the footer. | Decoding the blocks, which was most of the old cost. A table that was written wrongly with valid checksums spreads, as its rows did before. |
| A table with foreign keys, of an old format, or too large for the receiver | Its entries in the span, as the old block stream, into the same run. | Filtering its garbage, which would need the bookkeeping of a compaction. |
| Who decides | The first chunk offers tables. The receiver accepts in its reply, which 0.13.0 and a cluster below version 7 never do. | A gate alone: only the receiver knows its space. |

**The merged stream stays** for the cases in which it is the better one: over a quarter of garbage, a receiver that would reach its reserve, garbage that is due for erasure, and a checkpoint that found the disk full.

**Followers send** a learner's snapshot if the shard has at least one full table. The leader picks a verified one, a non-neighbor first, polls it, and keeps its log. After any failure it sends the snapshot itself.
A voter's snapshot stays with the leader, because only a leader's may replace a kept log or discard tables.

## The erasure race

A file can hold versions below the GC threshold. `TestNoSentTableOutlastsTheReportOfItsErasure` explores three nodes, two transfers, crashes and reporting rounds, in 155,806 states. Each of these rules has a broken variant that fails:

- The receiver takes the sender's *watermark*, not its GC threshold, from the first chunk on, and samples it for its next report.
- No data is sent before that chunk is answered.
- The files keep that watermark after an abort, and the checkpoint after the installation.

**A wrong guess:** that the simulation's search of all files for erased values would find a wrong watermark. With the GC threshold in its place, 150 seeds passed, because another replica is nearly always as far behind.
`checkInstalledTables` now searches each installed table against the watermark of its own tree.

## Interactions

| With | Test, or why there is none |
|---|---|
| Splits, interrupted merges of runs | `TestSnapshotOfTablesHasNoKeyOutsideTheSpan` |
| Purges, erasure | The model; `TestSnapshotOfTablesKeepsTheRunsAndErasesTheirGarbage`, `TestSnapshotOfARevisionHasNothingOfThePreviousOne`, `checkInstalledTables` |
| Compactions at the sender | `TestSnapshotOfTablesSurvivesErasuresAndMergesOfItsSource` |
| Crashes, late writes, loads, held views | Two thirds of the snapshots in `TestRandomOperationsMatchReferenceMap` and `TestCrashAtEveryFileOperation`. Dropping the old tombstones, `ShadowedFrom` or the check for foreign keys fails the former. |
| Shard merges, moves, cross-shard writes, holds, seals, undo, feeds, backups, recovery | In 300 seeds, 1,348 of 2,123 snapshots had tables, and followers sent 385. The metadata is sent as before. |
| Old disks | Only a verified follower is asked. A receiver refuses tables whose watermark is below the reported one. |
| Corrupt tables | `TestNoCorruptByteOfATableReachesTheReceiver`, `TestLeaderSendsTheSnapshotAfterItsFollowerHasFailed`, `TestInvalidPartsAreRefused`, `FuzzSnapshotParts` |
| Full and small disks | `TestSnapshotOfTablesStopsAtTheDisksReservations`, `TestReceiverWithoutSpaceForGarbageGetsMergedRows`, `TestSnapshotDividesTablesForASmallerDisk` |
| Log truncation | `TestFollowerSendsTablesWhileTheLeaderKeepsItsLog` |
| Mixed releases | 0.13.0 ignores the offer. No follower is asked below cluster version 7. |
| Roles | None: only peers take part. |
