# Replication per peer

## Problem

At `fleet-rate` a node logs about one entry per write, in 75 shards that it leads and 300 that it follows. A model predicted 40% more rows
per core from a stream per peer: one frame per cycle, one cumulative acknowledgement, and followers that log the frame as it is.

`perf` showed a flat profile. The transport already sent one frame per peer and cycle, and entries were already encoded once. The
largest items, each under 1%, were first touches of a replica's memory. Each replica prefetched its own state, but that is a chain of three
to five pointers, with nothing to overlap.

## Method

Two five-node clusters ran at the same time on the same six cores, for 10 or 12 s, so that the host's noise affects both. Repeated pairs agreed within 1%.

| Change | Rows per core | Pairs | Kept |
|---|---|---|---|
| **Groups:** the messages of a frame, and the replicas of a cycle's proposals, ticks and applies, load each level of pointers together. A group of messages is one allocation | +5.1% | 1 | Yes |
| The program's code on huge pages | +0.9 to 2.0% | 3 | Yes |
| A plain write is parsed once, and an apply prefetches three entries ahead | Applies: -9%, but the unchanged parts -4% | 1 | Yes |
| Fixed-size message headers instead of varints | +0.7%, and none in the codec's callers | 1 | No |
| **An opaque stream** on top of the groups | +3.2 to 3.5% | 2 | No |
| For reference: 20 shards instead of 375, on top of the groups | +22% | 1 | |

Three smaller changes were measured only in profiles of separate runs, in ms per node and second of about 230: clients indexed by linear probing instead
of a Go map (applies and admission, 36.0 to 34.1), one log waiter per cycle (5.0 to 3.7), and a search of shards by key prefixes (decoding and routing, 15.9 to 14.2).

## Why the stream was rejected

In [the prototype](../experiments/opaque-stream/README.md), a follower logs a peer's frame without touching a replica, answers with one count, and hands
the entries to its replicas 200 ms later. It omits every check that the real one would need: terms, floors, incarnations, lost frames, recovery, checksums of entries
and the erasure watermark. Every vote, poll, read, snapshot and truncation would also have to drain the replica's inbox first, and one omission would lose
acknowledged entries. That is a poor trade for 3%.

Groups add no rule to the protocol: the messages, their order and their handlers are unchanged. Their one cost is that a cached entry keeps
up to 16 KiB of its group in memory, so a lagging replica copies its small entries.

## Result, and where the time is

Three alternating runs on 20 nodes, on a 32-core virtual machine, gave 9,685, 11,037 and 12,775 rows/s per core against 8,446, 9,552 and 10,189 for
`0e3393e`. Only the highest of each had a quiet host, and the table shows those. These include [two prompt peers](two-prompt-peers.md), and the commit in two rounds. The goal was 1.8 times.

| ms of CPU per node and second, under `perf` | `0e3393e` | Then |
|---|---|---|
| Clients' sockets, decoding and admission | 111 | 105 |
| Scans | 30 | 31 |
| Loop, scheduler and log writes | 76 | 55 |
| System calls for peers | 61 | 40 |
| Replication and confirmation | 76 | 59 |
| Applies and responses | 48 | 36 |
| The rest | 17 | 16 |

The goal allows 233, of which the parts outside replication and applies took 207.

At five times the rate, nine nodes gave 19,100 to 21,100 rows/s per core against 16,400 to 20,100, in three alternating runs. The p99 was 27 to 48 ms for writes and
15 to 28 for reads, against 58 to 151 and 47 to 154. The loop was busy for 55 to 65% of the time, and a node used about one core. So one loop
does not bound that rate, and the replicas were not divided among several.

## Wrong guesses

- The model charged all of "admission, Raft and the rest" to the number of shards. Most of it follows the rows and the requests.
- I expected groups to halve the cost of replication. Once the visible misses were gone, the time was spread evenly over the instructions.
