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

## Results

One move of a shard of 2.3 to 2.7 GB between two of six nodes, each on four cores of a quiet 32-core virtual machine with one disk, by [`measure.py`](../experiments/large-shards/README.md).
The time is that of the whole command, with the rise of the rate. The CPU time is that of all nodes, without load. The first two rows alternated three times, and so did the last two.

| Variant, each adding to the last | MB/s at 10,000 rows/s | MB/s without load | CPU s per GB | Write; read p99 in ms, during the first 6 or 7 s |
|---|---|---|---|---|
| Merged rows, from the leader | 167, 135, 103* | 205, 132, 117* | 9.8, 13.6, 15.4* | 15; 7 to 8, and 43; 34* |
| Tables, from a follower | 179, 150, 87* | 151, 162, 140* | 5.1, 5.7, 8.5* | 14; 5 to 7, and 20; 13* |
| The pacer tolerates one slow sample | 250, 278, 252 | 227, 190, 310 | 4.9, 6.1, 5.0 | 13 to 14; 5 to 7 |
| Chunks grow to 1 MiB with the rate | 273, 259, 270 | 175, 262, 262 | 5.6, 4.7, 3.8 | 14; 5 to 7 |

*The host was contended in that round. Without a move, the other rounds had 13 to 17; 5 to 9 ms. The larger chunks saved 10% of a whole run's CPU time, which is outside the other variant's range.

**Both targets were missed:** 400 MB/s and 3 CPU s per GB. The p99 does not move.

- **The pacer is the limit, and I had assumed that the copy was.** Tables alone were no faster than merged rows. A chunk of 256 KiB takes about 0.2 ms to read and 0.25 ms to write, which permits 1 GB/s.
  A trace showed the rate halved by one late timer, twice because two steps read the same sample, and then 3 s of linear recovery.
  A repair runs up to eight transfers from several senders, each with its own pacer; that was not measured.
- **The CPU time has no single cause.** In a profile with chunks of 256 KiB, about 20% were thread switches, 14% the two file operations, 10% the sockets, 8% copies,
  12% allocation and garbage collection, and 9% seven CRC passes. Each chunk is allocated four times. Going lower needs a connection of its own, which workers read and write with reused buffers.
- On separate machines a move reached 170 MB/s, which was about their link's limit. That run had the first pacer; the new one [has run on 21 machines](snapshot-pacing.md#on-21-machines).

### Fewer copies, and a wider margin

The sender now reuses its chunks, neither end of the call copies their data, and a socket write has 128 KiB of it instead of 32. On the same kind of machine, with shards of 1.8 and 2.4 GB:

| Variant | MB/s at 10,000 rows/s | MB/s without load | CPU s per GB | Write; read p99 in ms |
|---|---|---|---|---|
| Those changes, and a rate that starts to rise by a quarter per step | 276, 233 | 346, 306 | 3.5, 3.4, and 4.4 for the smaller shard | 16 to 17; 6 |
| The same without any slowdown, below `--snapshot-rate` | 396, 447 | 388 | 3.8 | 17; 6 |

Without a move, the p99 was 16.5; 5.7. The first three changes alone, alternating on a busy machine, lowered a move's CPU time from 4.2 to 5.2 s to 3.1 to 4.0 s.

A trace showed what held the rate: the reference latency was 1 ms, so a late timer of 1.5 ms counted as congestion in a tenth of the steps. The margin is now 3 ms. With it, the rate on one machine was not measured again; the second row is its upper bound.
**The CPU target stays missed.** What remains is seven CRC passes, the receiver's allocation and two copies, the sockets and the thread switches.

A rolling upgrade from 0.13.0 on real processes moved a shard while the releases were mixed, before the finalization and after it. Tables were sent only after it, and `verify` passed each time.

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
