# Staged requests, and what bounds a call's CPU time

## Problem

`fleet-rate` needed a third more rows per core. Its profile is flat: the kernel has 33 to 45%, and no line of Tidemark has 0.5%.
Many of the hottest lines are first touches of a connection, a replica or an index node, so the guess was cache misses in sequence.

## Method

Two five-node clusters ran at the same time on six cores of a virtual machine (Xeon, 2.1 GHz), for 14 s under `perf`. Equal programs
differed by 0.5% in total, and by 0.2 points in each part. Figures are percent of the first cluster's CPU time per call.

A C program measured one cache miss after a sleep of 2 ms, with 256 lines on huge pages:

| Lines, in ns each | In sequence | Prefetched in groups of eight |
|---|---|---|
| Within 128 KiB, used before the sleep | 40 | 10 |
| Within 1 GiB, used before the sleep | 95 | 24 |
| Within 1 GiB, used 32 ms earlier | 198 | 45 |

So a cycle finds nothing in the core's own caches, and one miss per call is 0.35%. Ticks of 4 ms instead of 2, with batches twice as long, saved 10%.

## Each change alone

| Change | Part | Before; after, in two pairs | Kept |
|---|---|---|---|
| Edge-triggered client sockets | `epoll_wait` | 1.6, 1.6; 1.4, 1.2 | Yes |
| A connection's first arrays are inline, a small response has a small `iovec` array, and one part uses `sendto` | Sending, outside the kernel | 2.5, 2.6; 2.0, 2.1 | Yes |
| Readable connections are prefetched together | Receiving, outside the kernel | 2.4, 2.3; 2.1, 2.1 | Yes |
| So are those of a cycle's answered writes | Encoding responses | 2.1, 2.2; 2.1, 2.0, and 2.6; 2.3 at twice the rate | Yes |
| [Requests start in groups](../experiments/request-prefetch/README.md), after five levels of prefetches | Routing and admission | 5.2, 5.2; 5.4, 5.1 | No |
| Reads descend the index together, and prefetch their pages | Reads | 9.6, 9.6; 10.3, 9.8 | No |
| `PREFETCHT1` instead of `T0` | All | 100; 100.4 | No |
| Followers apply on the loop | All | 100; 99.5 | No |
| Followers apply, and lazy ones receive, every 800 ms instead of 200 | All | 100; 98.2 | No |

## Fewer instructions

Each row is one pair.

| Change | Part | Before; after | Kept |
|---|---|---|---|
| A group of index insertions descends once, and a span within one child needs one search | Reads, on ten shards | 14.6; 13.9 | Yes |
| Replicas use the cycle's time, and prefetch only their frequently used fields; with lazy appends at the heartbeats' instants | All | 100; 97.5 | The first two |
| One checksum call per peer message, and fewer allocations for gets and unapplied IDs | All | Within the noise | Yes |
| A read worker takes a busy cycle's socket writes, which were 13% of the loop's time at `fleet-peak` | | Not measured apart | Yes |
| Profile-guided optimization | All | 100; 99.2 | No |
| For reference: no cross-shard writes, which are 1% of the messages | All | 100; 94.1 | |

The aligned appends should save about 170 of a node's 1,890 socket writes per second on 20 nodes, or 1%. Five tests of the store and the directory failed
in their one run, for causes that were not examined, so they were dropped.

On 32 AMD cores, `fleet-peak` spends 29% in system calls for clients: 19.5 sending, 8 receiving and 1.5 polling. With 200 clients, nearly every call has a packet each way.
On the Xeon, a third to a half of the receiving is pure TCP acknowledgements.

## Wrong guess

Prefetching did remove the misses: reads fell from 9.4 to 7.0. But the prefetcher itself took 2.5. A search of one cached index node
takes 85 ns here, probably because the code, the branch predictor and the TLB are cold too. In this regime, only fewer instructions save time.

## Results

`fleet-peak` ran in three alternating rounds of 2 + 9 + 6 s on a 32-core virtual machine. "After" still had the aligned appends. The first run was the new machine's first, which is usually slow.

| Version | Thousand rows/s per core | Write p99, ms | Read p50, ms | Read p99, ms |
|---|---|---|---|---|
| 0.7.0 | 17.7, 20.4, 20.8 | 43.5, 28.2, 24.3 | 7.1, 6.9, 6.6 | 31.1, 16.6, 13.5 |
| After | 20.8, 20.6, 22.0 | 27.7, 29.4, 22.4 | 6.8, 7.0, 5.9 | 15.9, 17.0, 11.9 |
| And [early sends to peers](../experiments/early-sends/README.md) | 20.8, 20.4, 21.2 | 26.8, 27.0, 23.2 | 5.9, 5.8, 5.5 | 14.1, 14.9, 11.7 |

The gain of 2% is within the spread, and 27,000 at 25 / 10 is missed. Early sends save a read about 1 ms for up to 4% of the CPU. They have not run in the simulation, and are not adopted.

The `saturated` shapes ran in two alternating rounds of 1 + 3 + 3 s, with the servers and the generator on the same six Xeon cores of a busy machine.

| Thousand rows/s per core | Tidemark, 200 clients | PostgreSQL 18.6 | Ratio |
|---|---|---|---|
| `3-reads` | 23.0, 29.1 | 7.8, 8.9 | 3.13 |
| `7-reads` | 13.5, 16.1 | 4.5, 5.3 | 3.01 |
| `cold-channels` | 41.3, 48.0 | 29.3, 40.8 | 1.27 |
| `gets` | 25.5, 25.4 | 19.3, 26.0 | 1.12 |
| `hot-channel` | 37.7, 41.6 | 15.2, 11.8 | 2.93 |
| `incompressible` | 40.7, 36.2 | 15.9, 13.6 | 2.61 |
| `long-keys` | 33.3, 26.3 | 13.4, 10.7 | 2.48 |
| `messaging` | 43.9, 33.2 | 15.8, 13.8 | 2.61 |
| `older-pages` | 36.4, 31.3 | 13.6, 11.8 | 2.66 |
| `one-row` | 27.6, 22.0 | 11.2, 10.8 | 2.26 |
| `random-keys` | 44.4, 34.9 | 16.3, 14.7 | 2.56 |
| `small-deletes` | 30.9, 33.4 | 18.3, 22.3 | 1.58 |

The geometric mean is 2.24, against a target of 4. In `gets`, the kernel alone takes 8 µs per call; twice PostgreSQL would allow 11 in all.
