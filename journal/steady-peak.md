# The disk stalls of the steady `peak`

## Problem

After 95 s, `peak` had a write p99 of 268 to 1,679 ms, read p99s above a second, and a few errors. Release 0.5.0 had 145 / 48.

Pairs are write / read p99 in ms, and CPU is rows/s per core. **Each figure is one run** of five nodes on the one disk of a quiet 32-core virtual machine,
with the disk's counters sampled each second. Each table has its own machine.

## Causes

| Cause | Evidence |
|---|---|
| [Revisions](table-revisions.md) of young tables | Edits and point deletes are under 10% of the bytes, but in most blocks. The disk got 500 to 2,300 discards a second instead of under 100, and a sync then wrote all their partial pages at once |
| Flushes removed files | A checkpoint's task also trimmed and unlinked other shards' tables, and counted as a flush in progress meanwhile. By reading, full write buffers then pause the applies, and so the reads |
| The disk has slow periods | About every 30 s, and for 5 to 10 s, it is saturated at 300 to 500 MB/s. `dd` gets 1,300 to 2,000. The host's writeback is the likely cause. The development machine has no such periods, which is why [an earlier search](pacing.md#the-disk-at-peak) found nothing |
| Compactions repeated each other | Most merges were for the number of tables or for space, and an erasure rewrote their output within about a minute |

The last error of each such run was a default cutoff that was not fixed within 250 ms. That needs a durable floor, so it follows from a stalled log.

## What each change gains

| 20 s after 95 s | CPU | p99 | Worst second | Errors |
|---|---|---|---|---|
| Before | 27,960 | 557 / 248 | 2,245 / 1,524 | 6 |
| No revisions, two runs | 29,110; 30,640 | 305 / 19; 174 / 11 | 393 / 29; 297 / 14 | 0 |

An erasure now merges a table that would need more than one hole per 64 KiB for its overwritten and point-deleted rows. Each remaining hole is written back
and followed by a pause of its own length. A successful flush removes no file. These three were not measured apart, and all rows below have them.
Since those runs, a hole of under 1 ms has no pause: with it, `BenchmarkErasure/retention` took 89 s instead of 30. That benchmark's random point deletes are still revised, at 61%.

| 30 s after 90 s | CPU | p99 | Compaction bytes per row | Errors |
|---|---|---|---|---|
| Neither change below | 28,240 | 664 / 87 | 959 | 26 |
| Pacing by the log's queue delay | 30,480 | 133 / 19 | 877 | 0 |
| Merges wait for an imminent erasure | 33,150 | 167 / 10.4 | 471 | 0 |
| Both, on a contended host | 29,900 | 205 / 13.5 | 426 | 0 |
| Both, and compactions may slow to 4 MiB/s | 33,270 | 73 / 10.3 | 578 | 0 |

**Pacing.** The queue delay is a log write's duration above the fastest of the last minute or two, so a disk that is merely slow has none. Beyond 2 ms, flushes and compactions each write
64 KiB in the time of the excess. The first version kept a rate that ends the backlog within one unit of erasure slack, and ignored the delay once an erasure was late.
The adopted one ends it within 30 s, and an urgent one at half of the full rate. Without any such bound, another program's writes could make tables accumulate without limit.

**Waiting for an erasure.** Within two minutes of a shard's next erasure, its fan-in is 8 instead of 4, and no single table is rewritten for space unless the node needs space.
The cost is more tables per scan. With the default deadline of a day, this applies for two minutes in each period, so **it helps only short deadlines**.

## Wrong guesses

- "The log is syncing 78 to 86% of the time" suggested too many syncs. A healthy run has 69%, because the loop notices a completion only in its next cycle.
- The file system has no journal here, and the leader's own sync cannot matter while all nodes share a disk.
- Revisions looked like the whole cause. They explain the reads above a second, but writes stall without them.
- Overlapping log writes were not built. By estimate they save under 1 ms, and recovery relies on a batch proving that its predecessors were synced.

## What remains

| The adopted version | CPU | p99 | Compaction bytes per row | Errors |
|---|---|---|---|---|
| 60 s after 120 s | 30,850 | 46 / 10.9 | 757 | 0 |
| 35 s after 95 s, on a contended host that also took 30% from `light` | 22,730 | 67 / 24 | 490 | 0 |

In the first run, seconds between the disk's slow periods had about 18 / 11. Flushes near their budget and urgent erasures still write during those periods.

`experiments/sync-interference -log-mib 1536` shows slow syncs without Tidemark, for about a minute per row. The last row ran on the contended host.

| Tables, at 175 to 200 MiB/s | Sync p99; longest, ms |
|---|---|
| None | 1.0; 18 |
| Removed as soon as they are written | 1.9; 8 |
| Kept | 16; 115 |

Not tried: stronger compression, which saves a tenth of the bytes for twice the encoding time, and revising old tables with over 10% of garbage, which would need hundreds of holes a second.
