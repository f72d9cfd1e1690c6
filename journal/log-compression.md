# Compressing the log

## Problem

At the user's rate the log wrote 270 GB per node and day, and 310 with real text. A leader [compressed](entry-compression.md) only entries of 1 KiB and more, at MinLZ's lowest level.
With 8 shards per node the mean entry has about 650 bytes, and a batch 12 to 23 KB, of which 9 to 19% is padding.

## Options

The segments of a five-node `fleet-rate` run were compressed again in a test, in the CPU's cache. Each cell has the bytes on disk, and a node's added CPU time in ms per MB of log.
A node compresses a fifth of its entries, and all of its batches. It writes 3.2 MB/s, and uses 250 ms of CPU time a second.

| Option | The workload's values | Text |
|---|---|---|
| Entries from 256 bytes, super fast | 94%; 0.15 | 100%; 0.04 |
| Entries from 1 KiB, fastest | 98%; 0.08 | 92%; 0.44 |
| From 512 bytes, fastest | 85%; 0.25 | 87%; 0.78 |
| **From 256 bytes, fastest** (chosen) | **80%; 0.38** | **86%; 0.87** |
| Each batch, super fast | 81%; 0.62 | 84%; 1.03 |
| Each batch, fastest | 73%; 1.11 | 69%; 2.18 |

The expectation was that two rows have little to find. That is true only of the lowest level, which misses the short matches of keys and request IDs.

Entries from 8 KiB keep the lowest level, because a loop that builds those is busy.
So do entries that may block, from 1 KiB. The first version compressed single purges with long keys, and `TestFullFollowerRestartsAfterManyPurges` failed:
a full follower [takes three times its log](bugs/full-follower-cannot-checkpoint-receipts.md) for the size of their checkpoint.

**Batches are not compressed.** They would save another 7 to 17% of the log, which is 3 to 7% of a node's writes, for three times the CPU time and 20 to 60 µs before each sync.
They need a format. An entry is found by its offset in the file, which would be unknown when it is appended, and a follower's catch-up would decode a batch for each entry.
Keeping the offsets and leaving gaps would avoid that, but a gap keeps the purged values of a recycled segment.

## Result

Three pairs of simultaneous five-node clusters on the same cores, without flushes:

| | Log bytes per row and replica | Rows/s per core |
|---|---|---|
| Before | 160, 159, 160 | 17,021, 17,802, 18,126 |
| After | **125, 125, 126** | 16,954, 17,956, 17,966 |

The CPU time is the same. With the exception for entries that may block, a later run had 131 bytes, which is 222 GB a day. Peers get fewer bytes too, and a log of the same size lasts a quarter longer between the checkpoints that it forces.
Every release since the compressed entry reads these, so there is no gate, and no interaction that entries of 1 KiB did not have.
