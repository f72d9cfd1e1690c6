# Deduplication results and tombstones in memory

## Problem

Each command-line call and each named purge has its own client ID. With a million of them, a split stopped a shard for 5.6 s: it
encoded every record once for each part, and decoded it again. Checkpoints and expiry also visited every record on the writer.

## Design

At 4,096 active clients, the writer encodes them as an immutable segment, which is searched in place. The manifest stores a segment once,
and checkpoints and the parts of a split share it. A client that writes again becomes active again. Expiry goes from the newest segment
to the oldest, so that the request threshold soon passes whole segments, which are dropped unread.

| Rejected option, not built | Why |
|---|---|
| Copy-on-write hash buckets | Random IDs dirty every bucket within a second. |
| One index over all segments | A split must copy it, and expiry must delete each ID. One index for 24 segments bounds both. |
| Segments at replicated positions | Replicas upgrade from different checkpoints, so no answer may depend on the layout anyway. |

## Measurements

`go test ./internal/shard -run - -bench 'ManyClientIDs|SteadyClients'`, three alternating runs on 32 cores with a load average near 100.

| Time on the writer, 1,000,000 IDs | Before | After |
|---|---|---|
| Split, ms | 10,700-14,100 | 20-54 |
| Begin a checkpoint, ms | 3,500-7,200 | 0.5-0.6 |
| Expire 1% of the IDs, ms | 1,400-4,000 | 10-26 |
| Expire all, ms | 2,200-3,100 | 6-11 |
| First write of a client, µs | 2.8-4.3 | 3.9-6.8 |
| Heap, MiB | 206 | 91 |

On five local nodes, the longest put during such a split took 41 ms, against 40 ms without a split (one run).

With 200 clients and 375 replicas nothing is sealed. An apply of one put went from 5.8-6.2 µs to 4.1-5.0 µs, but that includes the separate
change that stores a client's first results inline. Fingerprints are 1-3% of an apply. Finding and updating the client's record is 45%.

## What went wrong

- The first split took 130-260 ms. The segments had quadrupled the manifest, so the split's commit rewrote it. Live segments no longer
  count as growth.
- A comparison of sealed and unsealed tables found an older fault. Expiry counted results that were removed but not yet freed, which a
  restarted replica lacks. Above 1,024 expired clients, replicas could then refuse different requests.

## Memory

Every 500 ms the node sums results and tombstones, and takes their size from the block cache and the write buffers. A replica with over 4 MiB
of either since its last checkpoint gets another. The tombstone index is estimated at 162 bytes each; the heap has 139 for short spans and
254 for long ones (`BenchmarkMemoryEstimate`).

## Still linear

- A split clips and rewrites the shard's tombstones.
- A client with over 16 results is never sealed, so each checkpoint encodes all its results.
- With a history below the request lifetime, each GC command rewrites the segments whose value hashes it clears.
- A rewrite of the manifest writes all live segments, and delays a split that coincides with it. A snapshot sends them all.
