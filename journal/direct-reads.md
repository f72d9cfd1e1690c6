# Cold reads without a thread

## Problem

At [200 GB per node](cloned-nodes.md), a cluster stored 53 to 55% of a new one's rows per core. A page that needed the disk ran up to three times: on the loop, in a shared task that started its
requests, and in a task of its own. Workers had 21% of the CPU time, and each block that they read entered two caches, although most are never read again.

## Options

| Option | Verdict |
|---|---|
| Run each read in a coroutine, which yields at a miss | It searches once. But a waiting read pins its tables, and a simulated crash leaks it. By the profile it would save about 1% more. Not built |
| Advise the kernel, and try again at the next tick | A tick is 5 ms, and nothing signals the end of a buffered read |
| `io_uring` | It also reads through the page cache, but container runtimes refuse it by default. The log already uses AIO |
| **Record the misses, read them directly through AIO, and repeat the read** | Adopted. A waiting read holds only bytes |
| Open older runs only if the newer ones cannot fill the page | Only the lowest level of an index bounds a channel's keys, so the descent stays. [Gaps](#gaps-after-short-sequences) spare the blocks |

## Design

An attempt records each extent that it lacks in the read's `Fetches`, and fails. The node's `FetchQueue` submits those of all reads with one system call after the cycle, under the watchdog of
the log's writes. Their completion is an event of the loop, and makes the read ready again. A busy loop's shared tasks do the same.

- An extent belongs to one `*Table`. If a later attempt reads that table, it has existed all the time, so its file had those bytes. Nothing needs pinning.
- **Each cache admits an extent when it is needed again.** The first fetch is decoded into blocks that the read returns to a pool, and the second into the block cache. The third read takes a worker and the kernel's cache,
  so data that fits there is not read from the disk forever. Index chunks and filters are cached at once.
- Ranges that the kernel has are still read from there, so direct reads need `cachestat`, of Linux 6.5.
- A worker remains for errors, extents above 64 KiB, a sixth round, a table that is not open, and fetches beyond a sixteenth of the block cache.
- At most 256 requests run. Reads that already hold buffers go first.

## What each change gains

RESULTS

## Gaps after short sequences

A block ended at a channel's bounds only after 4 to 16 KiB of its rows. At 1 TB and beyond, a flush has less for most channels, so an older page read a block of each young run in vain, and those reads paid for
[merges](time-windows.md). Young tables now look at each KiB. `BenchmarkAgedShard` for leaders, with five times a replica's share of the cache, one run each:

GAPS

## Interactions

| With | Test, or why there is none |
|---|---|
| Splits, merges, moves, erasure, purges, cutoffs, loads, undo, seals, cross-shard writes | Each attempt takes a new view, at the read's timestamp, like a read that waited for a worker. `TestFetchOutlastsItsTable`. The simulation's disks have direct reads with the latency and stalls of read tasks: 4,600 rounds in 300 seeds |
| Erasure of files | A fetch opens no file, so it cannot keep a removed one. The kernel holds the file until the request ends |
| Failing and stalled disks | `TestFailedFetchLeavesTheErrorToABlockingRead`, `TestEachDirectReadEndsOnce`. A request counts as a pending operation of its volume, and waiting reads count towards the node's load |
| Overload, small nodes | `TestManyColdReadsBoundTheirDiskRequestsAndMemory` |
| Filters | `TestColdGetsOfAbsentKeysLoadTheFilters` |
| Mixed releases | No format changes: an index of 0.13.0 may have a first key for any block |
| Holds, feeds, backups, recovery, old and full disks, roles | None: only gets and short scans of clients fetch |
