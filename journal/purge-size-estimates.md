# The size of a purge

## Problem

The size limit was checked by scanning every row of the spans, also those above the cutoff. The scan could not be cancelled
and shared its workers with compaction, so sixteen retention calls on a large tenant stopped compaction on every node.

## Options

| Option | Result |
|---|---|
| Skip tables and subtrees above the cutoff | Rejected. One old row in each channel makes it read everything again. |
| The 64 to 128 samples that each table keeps in memory | Rejected on paper. One sample of a 5 GB table is 40 MB or more, so a small limit would refuse a purge of one row. The first sample is also the oldest row of its channel. |
| **A stratified sample of at most 256 blocks a table, chosen through the index** | Chosen. The bound was [later replaced](bugs/size-limit-overwritten-rows.md) by pages and a timeout. |

The sample is exact for a narrow span, and for a purge that covers nothing. Each covered entry is looked up, so overwritten and
deleted rows do not count, as before. The position within a stratum advances by the golden ratio: a fixed one would read
the same age in each of many equal channels.

## Measurements

With 131,072 rows in 1 to 1,024 channels, and 10% to 100% covered, the largest error was 4.4%.

Five local nodes with two threads each, on a busy 32-core machine; 10 million rows of 220 bytes; `--max-size 1GiB`.
Three alternating runs, each just after a restart:

| | Scan | Estimate |
|---|---|---|
| 16 concurrent retention calls that cover no row | 30 s each time; 6, 6 and 1 calls timed out | 118, 78, 90 ms; no error |
| CPU time of those, on all nodes | 78, 88, 85 s | 0.4, 0.3, 0.4 s |
| Refusing a purge of every row | 22.9, 1.5, 1.6 s | 0.16, 0.12, 0.12 s |
| Size in that refusal | 2,359,941,944 | 2,362,318,254 |

`verify` had the same fault: a digest read a whole replica on the compaction pool, and outlived its caller. It now asks for
16 MiB at a time. Both run on a pool of their own.
