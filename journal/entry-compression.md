# Compressing log entries

## Problem

With five nodes on one disk that writes about 750 MB/s, `ingest` at 1,000,000 rows/s held for 12 s and then fell
to 480,000, with log syncs of 15 ms. `messaging` at 400,000 rows/s failed the same way after 110 s. The log was
the largest single writer: 150 bytes per row and replica, beside about 80 for the flush and 80 for compaction.

## Options

Compressing each node's log batch would cost five compressions and save nothing on the network. The leader
compresses the entry instead, and each replica decompresses it when it applies it.

## Result

200,000 rows/s of `messaging` for 40 s, one run each on a busy machine, for one node:

| | Log bytes | Bytes sent to peers | Receiving, log writes and sending | Compressing and decompressing |
|---|---|---|---|---|
| Raw | 1,200 MB | 935 MB | 21.7% of the CPU | |
| Compressed | 693 MB | 594 MB | 18.5% | 2.0% |

The CPU is about the same, and the log writes 42% less. Entries below 1 KiB stay raw, which is nearly all of them
at the fleet's per-node rate.

Two things depended on an entry's size or content. Raft's limit on an apply counts compressed bytes, so the
replica applies its own limit to the raw size. And the erasure watermark reads each command's kind, so a
compressed entry carries that summary uncompressed. Tests that filled the log with zeros now use random bytes.
