# Keeping hot blocks through background work

## Problem

`BenchmarkHotReads` reads 200 cached pages during a task on 234 MiB of tables. The expected cause of misses was eviction by bulk reads, but
those already bypassed the block cache. A compaction instead *replaces* the hot blocks with uncached ones, and the worst task was a client's long scan.

## Changes

| Change | Task | Hot reads that missed | Growth of the kernel's cache, MiB |
|---|---|---|---|
| Bulk reads use `RWF_DONTCACHE` | Scrub, snapshot | 0% | 0; not measured before |
| A block records its last read, which a compaction repeats in its output | Rewrite of one table | 9.9% → 0% | |
| | Merge of all | 11.8% → 2.2% | |
| Output is evicted as it is written, if samples of the inputs were uncached | Both | | 234 → 5 to 7 |
| New blocks pass a probation queue | Scan of the shard | 42% → 0% | 234, unchanged |
| | The merge, which follows that scan | 2.2% → 0.3% | |

Evicting all output would make data that fits in memory cold after each merge, and `--memory` says nothing about the kernel's share. Sampling
needs no setting. Direct reads would work before Linux 6.17, but would fetch tables that were just flushed from the disk.

Warming a cached block's whole key range was rejected: a block of a small table spans hundreds of blocks of the output.

## Costs and limits

In three simultaneous pairs of `BenchmarkMessaging`, all changes to the index and the caches made compactions 5 to 23% slower, and the whole engine 1 to 6%.

The p99 is unresolved. The machine had three runnable threads per core, and over three runs it was 70 to 256 µs without a task, and 105 to 422 µs with one.
Before, the scan had raised it to 3 to 5 ms.
