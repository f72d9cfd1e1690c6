# Checks of size and age

Each figure is one run on a busy machine. `experiments/size-and-age/run` has the first two.

| Check | Result |
|---|---|
| 3.6 million receipts in 12 minutes, on one node of 512 MiB | 187 MB resident at 0.3 million, 221 to 242 MB from 1.5 million on. `purge list` took 26 to 100 ms without a trend, and `status` 18 to 61. |
| Erasure deadlines of 36 s with shards of 2 MiB | From deadline 4 to 23, 13 to 15 shards. Resident memory rose to about 122 MB by deadline 16, and stayed there. The erasure lag reached 40 s, above that deadline. |
| `aged`, one node with 10.4 GiB of tables and 672 MiB of memory and page cache | It served 3,900 rows/s without an error or violation, at p99 of 49 and 52 ms. |
| `aged` against `young`, five nodes of 192 MiB | 6,800 against 21,600 rows/s per core: **31%**, where the target is 85%. Not profiled. |

Both `aged` runs were filled with larger, incompressible rows, so their pages read more bytes than those of `young`.

## One node with 40 GB

`measure aged --nodes 1 --table-ratio 15 --fill-flag=--incompressible --fill-flag=--value-size=1000`, with 2.8 GB of memory and page cache. No run had an error or violation.

| Run | Rows/s per core | Write; read p99, ms |
|---|---|---|
| 43 GB, while the fill's compactions ran | 7,710 | 12.8; 4.4 |
| 40 GB, after a restart | 8,990 | 13.1; 4.6 |
| `young` | 24,480 | 15.5; 8.0 |

That is **32 and 37%**, where the target is 85%. Loading blocks takes 35% of the CPU time, of which 19 points are read calls. The aged rows are about five times as large, and one node has no
cost of replication, so the ratio understates a fleet's. No other design was measured, and no run included an erasure.

## The first scan behind point deletes

Samples cannot show which rows a point delete has removed. After every 256 deletes, a background task therefore scans 64 rows in both directions from the last key, and so asks for regions of the
[visibility index](visibility-index.md) as a reader would. The first scan behind 100,000 adjacent deletes fell from 20 to 50 ms to 0.1 to 0.2 ms. With one visible row in 60 it still takes
2.3 ms, whether the task scans 16 rows or 64. The cost to a follower under many deletes was not measured.

## Outliers behind 100,000 tombstones

In two runs of `overlap-first-reads`, the worst ratios were 74 and 3.8, both for the first scan after a restart. The 74 is 59 ms, the time of a scan without the index. The likely cause is that
only a leader's own proposals wait for indexing, and replayed entries do not. With [every apply waiting](../experiments/size-and-age/index-on-every-apply.patch), the worst after a
restart or promotion in two runs was 1.6. Instead, every apply of a leader now waits, including the first of its term, so followers pay nothing. A background pass that
stopped at its work limit also used to clear the backlog. Worst ratios of three alternating runs:

| | After the deletes | Random timestamps | Promotion | Restart |
|---|---|---|---|---|
| Before | 2.5 | 2.3 | 2.1 | 2.1 |
| After | 6.0 | 2.3 | 1.9 | 3.8 |

The 74 did not recur on the old code, so these runs do not prove its cause. The scenario's untimed get absorbs the new leader's wait for the index.

## Wide tombstones and splits

A child needs its copy of a tombstone even if that hides no stored row, because late writes and loads are checked against it. A split is therefore refused if its copies would exceed the final
[limit of tombstone memory](state-memory-limits.md). Splits at the bounds of a hold are exempt.
