# Keeping a node within its memory

## Problem

Nodes passed `--memory` in three known cases. `BenchmarkMemory` reproduced two of them through every interface, and found
more. Figures are the peak resident MiB of the worst of five nodes, one run per interface, on a busy machine.

| Case | Limit | Before | After |
|---|---|---|---|
| 8 million empty mutations | 256 | 543 to 572, refused after 5 to 11 s | 44 to 59, after 0.2 to 0.5 s |
| The largest valid write of tiny keys | 256 | 232 to 236 | 216 to 236 |
| The same across shards | 256 | 326 to 546 | 303 to 429 |
| 16 callers with that write | 512 | 660 to 1,051 | 470 to 477 |
| 64 callers with 16 MiB | 512 | 502 to 654 | 451 to 489 |
| The same across shards | 512 | 620 to 780 | 482 to 514 |
| 13 times as much data as memory | 128 | 129 | 121 |

## Causes, in the order in which I found them

1. **Decoding came before every check.** A mutation of 2 bytes decodes to 104. The server now counts operations on the wire, by the
   message's descriptor, so that a repeated `write` field or an administrative request cannot bypass it. The count is also the
   request's charge: the budget had seen 8 MB of a request that took 100.
2. **A refusal freed the slot for the next 16 MiB**, so a node read and discarded them as fast as it could. A large request now waits
   for its budget while it holds the slot. That would keep the common budget full for good, so large requests have their own.
3. **Each gRPC connection buffered 3 MiB without a slot.** The allowance is now the free part of one shared buffer.
4. **The leader held an entry six times**: in the builder, as the entry and in four peer queues. The queues now share parts above 1 MiB,
   and the entry takes the builder's buffer. Raft still clones it once.

I made these four together and expected to be done. They fixed the first and fourth row, and unary 16 MiB calls (616 to 497). Go clients
got worse, 514 to 759, and acknowledged more writes. Heap profiles at the peak showed that requests were not the cause:

5. **Compactions held 350 MiB**, two copies of a 4 MiB block for each input, and pooled cursors kept them afterwards. A raw large block now
   aliases its read buffer, and closing drops it. With the lower limit of item 7, that gave 482.
6. A later run reached 607 again: **one merge had 41 inputs**. Merges by size now take 32 MiB of mean entries, or four tables: 471 to 489 in eight runs.
7. **The executable has 22 MiB resident**, and a 128 MiB node left it 16. Leaving it 32 gave a peak of 115, but only 96 MiB for
   about 75 of budgets; I kept 24.

## What is left

A cross-shard write of 838,860 keys is decoded on every replica, 88 MiB for the pending record and 36 for a prepared part. The leader
also kept the original request (126 MiB) and a span for each key (51 MiB). Dropping both took 512 MiB nodes from 447-529 to 340-460.
To fit in 256 MiB, pending writes would have to stay encoded.

Dropping the original broke relays, which pass it on, for writes above 1,024 mutations. A model's review found that within minutes.

## A client that stalls within a message

On the framed stream it held its slot for 27 s. A shorter timeout would close slow links that harm nobody. Taking only the slot, as gRPC
connections do, would leave 17 MiB per stalled client outside every budget. The node now closes such a connection after a second
without progress, and only while another waits. Each stalled client in the queue still costs the others that second.

## Cost on the main job

Rows/s per core of `messaging` at 150,000 rows/s on memory files, for 20 s after 20 s of warm-up, in alternating runs with and without these
changes and [the yielding compactions](overload-recovery.md). A star marks a run whose write p99 was over 200 ms; stalls make batches
larger and cheaper.

| Round | Without | With |
|---|---|---|
| First | 30,596, 31,635\*, 27,917\* | 29,913, 27,346, 23,347 |
| Final | 21,790, 24,197, 25,821\* | 21,610, 23,699, 21,718 |

Two clusters side by side see the same machine. At first the changes lost 1.4 to 2.9% there, partly for a larger closure and a regrown
list for each batch of requests. Without those, the differences were -1.7% and +3.2%; a third pair stalled for seconds on both sides.
A loss of 1 to 2% is likely.

## Peaks under the largest writes

These figures are from release 0.1.0. The table has the highest of five nodes under the largest writes,
with one run through each interface: unary gRPC, the gRPC stream, the framed stream and the Go client. All but the Go client send to one
node, which forwards. Concurrent callers repeat their write for 8 s.

```sh
go test ./benchmarks -run - -bench Memory -benchtime 1x
```

| Write | Callers | `--memory`, MiB | Peak, MiB |
|---|---|---|---|
| 8 million empty mutations, refused in 0.2 to 0.5 s | 1 | 256 | 44 to 59 |
| 838,860 keys of 4 bytes | 1 | 256 | 216 to 236 |
| The same | 16 | 512 | 470 to 477 |
| Four values of 4 MiB | 64 | 512 | 451 to 489 |
| The same, across two shards | 64 | 512 | 482 to 499; **514** with the Go client |

The limit is the Go runtime's, which is soft. Each replica holds an unfinished cross-shard write in decoded form, at about
100 bytes per mutation, so `--memory` [limits its operations](../docs/semantics.md#limits). With that limit, a node with 256 MiB accepts 204,800 keys across two shards,
which peak at 106 to 139 MiB, and refuses 838,860 at a peak of 221 to 238 MiB. Those peak at 546 to 693 MiB of 1,024 (unary gRPC and the Go client). A compaction for erasure or space holds one entry of each of a shard's tables. Nodes with 256 MiB have also
reached 338 MiB when an overloaded machine stalled 50,000 rows/s for seconds (before 0.1.0).
