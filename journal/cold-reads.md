# Cold reads and fan-in

## Problem

Every earlier figure had the tables in the page cache. `BenchmarkColdPages` now evicts the engine's own files with
`posix_fadvise` before each page. The newest 50 rows of a random channel then took 8.1 block reads in sequence, because the
merge opens each table in turn: 1,093 µs at p50.

## Options

- **Skip the old tables.** A newer table usually holds all 50 rows, but nothing proves that an older one has no higher key
  without reading its block. The index has only each block's last key.
- **Ask for all blocks first** (chosen). When a scan's descent stops at uncached children, it gives the kernel the range of
  each, with the next two blocks of the span, and then reads them. p50 fell from 1,093 to 533 µs and p99 from 4,291 to
  3,189 µs in one pair of runs, for 78 instead of 62 KiB per page. Gets are left alone, since filters spare most of their reads.

## Fan-in

2.2 GiB of rows through 8 MiB of write buffer, with that change. One run each, in a quieter minute than the pair above.

| Fan-in | Tables | Write amplification | Block reads per page | KiB per page | p50, µs | p99, µs |
|---|---|---|---|---|---|---|
| 2 | 4.3 | 5.9 | 6.3 | 56 | 306 | 1,234 |
| **4** | 5.8 | 4.4 | 8.1 | 77 | 364 | 1,642 |
| 6 | 7.8 | 3.3 | 10.1 | 95 | 439 | 4,714 |
| 8 | 10.2 | 3.6 | 13.6 | 139 | 503 | 1,977 |

Write amplification is a step function of the data's size, which is why 8 looks worse than 6. The p99 mostly shows other
users of the disk. From 4 to 6, a quarter fewer bytes are written and a quarter more blocks are read. The main job reads once per
write, and under retention its rewriting comes from erasure and not from tiers, so 4 stays.

This virtual disk answers in about 100 µs, probably from its host's cache. Block reads per page are the figure that carries
over to other disks.

## Long reverse scans

The kernel reads ahead only forwards, so a cold scan of 200,000 rows took 52 to 67 ms forwards and 576 to 722 ms in reverse
(`BenchmarkColdScan`, three alternating runs). A reverse cursor now requests 3, 6 and up to 64 blocks at a time: 114 to 137 ms.
