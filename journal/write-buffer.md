# A write buffer that is indexed on demand

## Problem

The first buffer inserted each row into a B+tree. That cost 990 ns per row on each of five replicas, and 2.9 s to drain a
backlog of 256 MiB. The instructions were not the cost. On these virtual machines a dependent read of 1 GiB of memory takes
530 ns, or 310 ns with huge pages, so a few cache misses per insert were all of it.

Four of the five replicas serve no reads, and need no order until they flush.

## Changes

`BenchmarkMessaging -simulated 90s` on an idle 32-core virtual machine: medians of six runs, with the range of the total.
Each row adds to the one above. The total is the engine's CPU time for one write call and its read, over five replicas. A
scan's time includes the indexing that it triggers.

| Change | Put, ns/row | Flush, ns/row | Scan, µs | Total, µs |
|---|---|---|---|---|
| B+tree insert on every replica | 990 | 560 | 18.5 | 41 (31–47) |
| Append only; index on the first read; radix sort at flush; prefetch records; skip wholly hidden tables | 114 | 540 | 14.8 | 29 (21–30) |
| Huge pages for the Go heap | 99 | 470 | 11.8 | 25 (20–28) |
| Descend all tables, and up to 16 inserts, level by level together | 98 | 490 | 11.1 | 25 (19–28) |
| Faster compression of young tables ([table-format.md](table-format.md)) | 100 | 400 | 10.3 | 22 (18–23) |

The radix sort of a flush costs no more than walking the tree did. Descending together made the scan faster in each of the
six runs, by 3 to 8%, but the total is within the noise.

**Huge pages.** The kernel gives them only to advised memory, and Go has no setting for that. I had planned arenas of
recycled chunks, which need reference counts on every buffer. Allocating the heap's address range once, advising it and
freeing it covers buffers, cached blocks and everything else in ten lines.

**First touches.** On these virtual machines the host supplies a page at its first use, which takes about 7 ms for a huge
page. While the heap grew, that was 16% of the CPU, a quarter of it on the event loop. A goroutine now populates the pages
just ahead of the heap. It takes 98% of those faults, and the same CPU time.

What remains of a new cluster's tail latency is the host's. These are the first 40 s of three new clusters at 200,000 rows/s, in
turn on one idle virtual machine, where another program needed 155 s to touch 60 GiB:

| The virtual machine's memory | Rows/s per core | Write / read p99, ms |
|---|---|---|
| Never used | 26,947 | 174 / 148 |
| Used by the previous cluster | 33,725 | 20.2 / 12.8 |
| Used by that other program | 33,025 | 18.2 / 9.1 |

## What went wrong

- **A leader that served no reads stalled its first one.** The first page after 5,000,000 writes and a purge took 64 ms,
  building the index. A leader's writer now extends the index every 512 rows. A newly promoted leader still builds it on
  its first read of each shard, at about 200 ns per row; writes without a precondition do not wait for that.
- **Touching fewer cache lines gained nothing.** I counted about 380 lines of index per scan against 225 of rows, and added a
  summary to each block and partial prefetches of tree nodes, which should have halved the 380. Two pairs of runs gave 12.6 and
  13.5 µs with it, and 12.1 and 13.3 without. The time seems to follow the number of dependent steps and of pages instead. Removed.
- **`&node.field` loads the node.** Go's nil check turned one prefetch into the miss that it was meant to hide, 11% of a scan.
  An explicit test for nil removes the load.
- **Gets searched a cached block of every table**, because I consulted the Bloom filter only before file reads. Checking it
  always, and prefetching tied keys together, took a get from 10.6 to 6.0 µs (one run each).

## Tests that can fail

Thirteen bugs were injected into the engine, one at a time.

| Bug | Caught by |
|---|---|
| A table, its directory or the manifest is not synced (3) | `TestCrashAtEveryFileOperation` |
| A point delete or a tombstone is dropped early (2) | Its scenario, and the reference map |
| Compaction uses unpublished tombstones and a higher threshold | The reference map |
| A table is removed under a reader | The reference map, and the concurrent test |
| The watermark ignores a table shared with a sibling | The erasure scenario, and the reference map |
| A reverse scan skips a block, or a scan skips a buffer node, by the wrong bound (2) | `TestTombstoneAcrossManyBlocks` |
| Request IDs do not order ties | The reference map |
| A scan omits a key with many versions | The reference map |
| A get skips a table whose newest timestamp ties with its best version | Nothing, at 60 seeds. `TestRequestIDOrdersTiedVersionsInAnyTwoSources` now does. |
