# The change feed

## Problem

A search index must learn of purges within 100 ms, through elections, splits and merges, without a second log and without a cost for clusters that have no feed.
With a continuous backup, a feed of all keys may cost 10% of the rows per core.

## Choice

| Option | Outcome |
|---|---|
| Apply pushes events to subscribers | Not built. It adds work to every apply, needs a buffer per subscriber, and still needs a scan of the tables to catch up. |
| The client polls each shard | Not built. At 9,000 shards that is 150,000 calls a second, and each client would repeat the logic. |
| One node holds a cursor per shard, and keeps one poll waiting on each leader's node | Chosen. Catching up and following are the same read, by timestamp. |

A page has no resume token. It advances a prefix of its cursor's keys, and the rest stays behind as a second cursor, which is also how splits are handled. Both parts
stop at one timestamp, where they are joined again. The tables yield a key's versions newest first; a page reverses them, so a consumer can apply events as they arrive.

Recent changes are a suffix of the write buffer. A round sorts it once for each shard, and each cursor makes a binary search. The only cost without a feed is
a running maximum for every 16 records. A poll that needs tables, or over 16,384 records, is read in a task of its own, and old cursors queue apart from recent ones.

## What the prototype did differently

| Prototype | Fault | Now |
|---|---|---|
| Read through the buffer's index | 15% of a node at 250,000 rows/s, against 3.5% for the suffix | The suffix |
| One task for all polls | A cold catch-up delayed every feed. | Separate queues |
| All cursors waited at common timestamps during a catch-up | One unavailable shard stopped every event. | Each cursor has its own limit. |
| Ended the feed with the largest backlog | That can be the fastest one. | Ends those whose last response has not been taken |
| An idle feed resolved every 2 s | Over the target | An idle shard logs an empty entry every 0.5 s while it is watched. |

Floors could resolve idle shards without entries. That was not built, because nearly all shards have writes at the fleet's rate.

## Measurements

On a quiet 32-core virtual machine, 20 nodes with 1,500 shards took 78,000 rows/s in three alternating runs of `measure fleet-rate --backup -- --feed-partitions=4`, shortened to 24 s.
Without a backup or a feed, they stored 11,484 to 13,044 rows/s per core, at a write p99 of 19 to 23 ms. With a continuous backup and the whole feed, they stored 6 to 9% fewer, at 19 to 31 ms.
The p99 lag was 74 to 77 ms for events, and 0.8 s for `resolved`. On a busy machine, 10,000 feeds of channels took 0.3 cores.

These are single runs on a busy machine.

| Case | Result |
|---|---|
| Rounds of 40 ms, 75 shards a node | About 7.5% of a `perf` profile, half of it for each cursor and round. Event p99 55 to 66 ms. |
| Rounds of 60 ms | Chosen. Event p99 74 to 77 ms. Its gain was not measured by itself. |
| Saturated ingest, five nodes, four partitions | 620,000 events/s and 148 MB/s, which was the whole write rate; event p99 90 ms |
| One `watch` catching up on those rows | 9.3 million events in 8.2 s |
| 10,000 feeds of channels on one node | 0.3 cores more; event p99 77 ms, `resolved` p99 0.8 s |

## Wrong guesses

Giving a stalled consumer a second before it lost its memory seemed generous but harmless. Forty of them took the budget in turns, and delayed a fast consumer by 3.2 s of virtual time.
With 30 ms once the budget is exhausted, the delay is under 0.3 s. It is not zero: only a response reveals that a consumer has stalled. The same 30 ms
[kept slow consumers from ever finishing a catch-up](bugs/feed-eviction-livelock.md), so they now apply only to feeds that are up to date.

10,000 feeds seemed to fit in `--memory 8GiB`. Some never started, and the client retried them without an error. A feed must now start within the client's timeout.

Five of the first 500 seeds made no progress. A recovery before the directory's first write lowers the cluster version, which closes the feed's gate until `upgrade finalize`.
With that step, 3,000 seeds with consumers passed, with 127,005 resolved timestamps checked as scans.
