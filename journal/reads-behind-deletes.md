# Reads behind deletes

The [visibility index](visibility-index.md) has since replaced these mechanisms, except for the placeholders and the work limit.

## Problem

100,000 overlapping tombstones must not make reads 10 times slower. The [tombstone index](tombstone-index.md) made a lookup
cheap, and the benchmarks and the scenario `overlap` passed, because their tombstones hid few rows. But a scan was linear in the
rows that it skipped. It could skip a block only within one interval of constant cutoff, so never one that two tombstones cover.

| Read in `0cfa184` | Time |
|---|---|
| 50 rows behind 100,000 that 10,000 short deletes hide | 5.6 ms instead of 4 µs |
| The head of a queue behind 5,000,000 point deletes | 0.6 s, on a read worker |
| A historical get of a key with 1,000,000 versions | 0.6 s |

## Options

`BenchmarkArrangements` reads 50 rows behind 100,000 deletes. A cell is the worst ratio to the same puts without deletes (2 to 10 µs),
over 15 arrangements of range deletes, three layouts and both directions, after one scan of the span. *Changing* adds a put and its
delete before each read. Historical timestamps are *fixed*, *descending* by one delete, or *random*. The last row is the worse of two
seeds, in thread CPU time; the others are medians of three seeds of prototypes, in elapsed time. The machine was busy.

| Design | Repeated | Random start | Changing | Fixed | Descending | Random | Point deletes, repeated | First read, ms | After compaction, ms | Retained KiB |
|---|---|---|---|---|---|---|---|---|---|---|
| `0cfa184` | 25,000 | 8,100 | 14,000 | 24,000 | 25,000 | 14,000 | 4,000 | 62 | 140 | 0 |
| Minimum cutoff per index node | 50,000 | 21,000 | 31,000 | 51,000 | 52,000 | 15,000 | 4,300 | 140 | 180 | 0 |
| Memoized empty key intervals | 82 | 51 | 68 | 160 | 37,000 | 10,000 | 1.3 | 140 | 1.8 | 20 |
| A separate history table, emulated | 1.2 | 3.0 | 30 | | | | 1.0 | | | |
| Deletion vectors | 5.2 | 6.2 | 10 | 12 | 16 | 2,100 | 4,000 | 110 | 160 | 4,900 |
| Span summaries | 19 | 120 | 3.9 | 11 | 41,000 | 8,500 | 0.9 | 110 | 0.6 | 9 |
| Both, prototype | 1.4 | 3.4 | 6.2 | 5.0 | 15 | 2,300 | 0.9 | 95 | 10 | 4,900 |
| **Both, as built** | 4.1 | 5.1 | 6.7 | 6.3 | 23 | 3,000 | 0.9 | 134 | 7 | 4,900 |

The first read and the memory are worst with 500,000 hidden versions. With 100,000 they are 65 ms and 1,100 KiB.

- The **minimum cutoff per node** was the first guess. Its intended case, contiguous tombstones, stayed 50 times slower, and gaps
  between tombstones made it slower than nothing.
- **Empty key intervals** reopen the merge at every visible row.
- A **history table** costs a rewrite (54 to 330 ms), which each new delete outdates.
- A **deletion vector** holds the timestamp from which each version of a block is hidden, so it serves every read timestamp. Each
  subtree also remembers when it is empty. A compaction loses both, and they cannot see point deletes, which span sources.
- A **span summary** is a copy of a span's few rows at one timestamp. It survives compactions and covers point deletes, but serves no
  earlier read. So the engine has both.

No design reached 5 times for every single read. The bound is amortized, and a work limit bounds the rest.

## From the prototype to production

| Change | Effect |
|---|---|
| A scan looks entries up in the tombstone index until that has cost 64 steps, and only then uses vectors | `BenchmarkMessaging`: scans 6% slower than without any of this (2 to 11%), and the engine 3% (1 to 5%), instead of 17% and 10%. Repeated reads that are cheap anyway get no summary, which raised the worst *repeated* from 1.4 to 4.1. |
| No lookup for an entry above every cutoff; earlier prefetch in the buffer | Nothing measurable: 6% (3 to 8%) and 3% (2 to 4%). The profile shows the rest spread over a dozen functions. |
| A cursor yields a placeholder after omitted leaves, and a page ends after 32,768 steps without rows | The longest page of a first read takes 4 to 17 ms instead of up to 134. |
| Lookups and skipped index records count as work; a row accounts for 2 steps, not 3 | `rewritten`, repeated: 4.8 to 1.5, because the summaries of consecutive pages are now joined. |
| Binary search for a version | The get takes 5.7 µs in the buffer and 3.1 µs in a table, instead of 430 and 12 ms. |
| Summaries alone | The queue's head takes 3 µs, and 8 µs while it is consumed. The first scan still takes 0.44 s, in many pages. |

The main job's figures are CPU profiles of five or six simultaneous pairs on one core, with `-simulated 70s -buffer-mib 96`.

**Placeholders.** A counter inside the cursors is not enough for a work limit. One cursor could spend it all far ahead of another
that has visible rows, and each page would return one row. With placeholders all cursors advance together, so a page also reads
nothing far behind its last row. At the limit the scan reads the current key as a get does, which guarantees progress.

**Memory.** Vectors hang in a tree beside the table's index, not in cached blocks, so that they survive eviction. Each table, buffer and
tree has one account in a budget of 1% of `--memory`, and eviction drops a whole account. One entry for each vector would cost more than
many vectors, and would keep its block alive.

## The worst arrangement

`BenchmarkArrangementSearch` draws the share of visible rows, versions per key, width, delay and order of the deletes, layout and direction.
In 40 draws the worst latest ratios were 5.2 (repeated; 100 versions per key) and 5.0 (random start; one row in 15 visible), and the worst
fixed historical one 4.6. The scenario `overlap` now has one row in 15 and one in 2,000. There the earlier engine's latest scans are 33 to
41 times slower at p50, and this one's 1.03 to 1.07; the slowest read after a change of leader took 45 ms.

**Not solved:** each read at a *new* historical timestamp, where every block mixes hidden versions with later ones (up to 3,000 times), or
behind point deletes (3,500 times). Only the work limit bounds those. It would take an index of each subtree's visible intervals.

## Bugs

- The prototype lost the count of tombstones that were inserted during a background merge of the index. Later tombstones then reused
  sequence numbers, and **vectors ignored them**. No test merged while inserting. Now a second insertion into one index also starts a new lineage.
- Switching from lookups to vectors within a scan brought `SkipHidden` back, which replaced the cursor's bound on old versions. Deleted
  rows returned. The model test failed at once.
- After a split, a trimmed summary could keep rows of the other shard, which erases on its own schedule. A split now drops all summaries.

Of 23 injected bugs, the tests of `lsm`, `tombstone` and `shard` catch all. They cover late writes, ties, outdated views, resume keys, seeks, stale
vectors and erasure. The simulation draws work limits as low as 8, and catches five of six within 150 seeds. It misses a summary that is 1 ns too new.
