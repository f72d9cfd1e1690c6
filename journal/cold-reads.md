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

## One system call per table

Advising and then reading each block took up to four calls per table, also when the kernel had the pages; `fadvise` was 9% of the `aged` point's CPU time.
A scan now tries to read its first three blocks with `RWF_NOWAIT`, which starts the disk on a miss. The kernel's own readahead is off.
The first version read ahead only within an index block, and made long forward scans up to 2.4 times slower. Reading ahead by bytes gave, in
three alternating pairs on a busy machine, 136 to 213 ms forwards (before: 174 to 231) and 148 to 196 ms in reverse (317 to 387).

## A limit on runs

[Compacting by time](time-windows.md) has replaced this limit and the fan-in above.

`BenchmarkFullShard`, with the [packed index](table-index.md). The limit applies only if the merge rewrites at most 128 KiB per disk request that
it would have saved, so followers and trees in memory keep the first row's write amplification.

| Limit | Rows written per cold page | Tables | Requests per page | Requests per get | Write amplification |
|---|---|---|---|---|---|
| None | 100 | 6.8 | 6.6 | 1.27 | 5.2 |
| **4** | 20 | 4.2 | 3.6 to 3.7 | 1.05 | 7.3 |
| 4 | 100 | 4.2 to 5.0 | 3.9 to 4.5 | 1.05 to 1.06 | 6.7 |
| 3 | 100 | 3.5 | 3.3 | 1.04 | 7.8 |

Ranges are over two seeds. The `aged` point writes about 4 rows per uncached page. Four is the highest limit that stays below four requests there.

## The aged point

`measure aged --node-memory-mib 128 -- --rate 25000` with `GOMEMLIMIT=1GiB`, one run each. The machine had three to four runnable threads per core,
so only ratios carry over. The totals include the release's changes to Raft and the event loop.

| | Rows/s per core | Scan, µs per read | Of that, opening the merge | Disk KB per read, with compactions |
|---|---|---|---|---|
| `0cfa184` | 2,900 | 276 | 254 | 28 |
| These changes | 5,500 | 124 | 101 | 8 |
| A refused scan ends before it opens the buffers; filters compete with blocks | 5,700 | 115 | 92 | 10 |

Half of the reads hit the page cache. Each other one decodes about five blocks (50 µs), and spends 80 µs in read calls.
With one read per two rows, those two alone take 32 µs per row: a bound of 31,000 rows/s per core on that machine, before replication and the network, which
took most of the other 145 µs. The next steps are fewer blocks per page, by a filter for spans, and submitting a batch's disk requests together.

Without `GOMEMLIMIT`, 128 MiB collapsed to about 1,000 rows/s, before and after these changes. Once a node falls behind, its queued responses take
the live heap past the limit, and garbage collection takes half of the CPU time.

## Blocks that end at gaps

`aged` had 24 times a fleet node's channels, and no older pages. It now has 2,500 tenants, the fleet's rate and 25% older pages, and `young` is its reference.
With older pages, loading blocks took half of a node's CPU time, mostly to open tables that contribute no row.

The first guesses were each block's first key, and a prefix filter. Neither skips a table: every table has the channel, and the block in which its messages end also holds the next keys.
So a block now ends where a key lacks two bytes of the previous block's common prefix, and the index has the exact keys on both sides. A scan omits a table
whose messages lie beyond its span, and reads the others only when it reaches their first key. Tables that interleave are still read together.

One node with 3 GB of tables, 320 MiB of memory and 50% older pages, on a busy machine, one run each:

| | Blocks decoded per uncached page | Read calls | Disk KB | Rows/s per core |
|---|---|---|---|---|
| Before | 9.0 | 6.8 | 40 | 7,040 |
| With gaps, and without needless [visibility regions](visibility-index.md) | 5.8 | 3.9 | 23 | 8,550 |

**The target of 85% is not shown.** One node with 3.6 GB of tables, 384 MiB, and a fleet node's rows and reads (`--nodes 1 -- --rate 19600 --reads-per-write 0.2`) reached
29,700 rows/s per core in `aged` and 41,400 in `young`, which is 72%, in one pair of runs. Both lack the cost of replication. Five nodes were not measured.

A third of the remaining blocks are index blocks. A channel needs a whole block in a table to get a gap, so the small tables are still opened.

Blocks that follow the channels made the golden-ratio choice of size estimates alias, with an error of 61%. That choice is now pseudo-random.
