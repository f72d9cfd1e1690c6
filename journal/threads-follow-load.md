# Threads and ticks that follow the load

The paces and slots have [since changed](arrival-driven-cycles.md).

## Problem

At `fleet-rate` a call cost 77 µs against a roofline of 21, and the excess was events: packets, wake-ups and syncs. A prototype without any
handoff to workers was 7 to 15% cheaper, and collapsed in a burst. One with reader threads survived the burst, and lost the whole gain. Its
followers ticked at a fixed phase of the wall clock, which raised the p99 sevenfold on separate machines, whose clocks differ by more than a tick.

## Design

| Mechanism | Rule | File in `internal` |
|---|---|---|
| Delegation | A loop runs cached reads, applies and socket writes itself. It delegates above 75% utilization over 40 ms, until it and its tasks together use under 70% of a thread | `env/osenv/utilization.go` |
| Receive tasks | A delegating loop lends the input of a large round of connections to a worker, which reads, decrypts, decodes and admits | `server/data/receive_task.go` |
| Followers | A node without clients is unpaced. Its leader's packets start its cycles, so there is no phase to choose | |
| Slots | A tick with many requests lets events start further cycles: 250 µs after a cycle while a read waits, and otherwise evenly spaced | `env/osenv/slots.go` |
| Paces | From 9,000 requests per second, ticks are 3 ms and batches 9 ms. From 40,000 they are 2 and 8 again | `env/osenv/pacer.go` |
| Groups | Up to 16 consecutive calls of one user wait in the scheduler as one | `server/data/call_start.go` |

The condition for leaving the busy mode includes the tasks, because delegating halves the loop's own utilization. Neither mode has state
to hand over: each pass asks `ShouldDelegate`. Ticks still lie on a wall-clock grid, which shares syncs among nodes that all lead, but no latency depends on it.

## What each change gains

"Simultaneous" is two clusters on the same seven cores of an overloaded Xeon, which resolves about 2% of CPU and no p99. "Alone" is a 32-core
EPYC virtual machine with runs of 8 or 9 s, whose host varied the CPU time by up to 10%. **Each figure is one run.** CPU is µs per call,
pairs are write / read p99 in ms, and nodes have 8 shards each unless stated.

| Simultaneous, six nodes with two leaders, no flushes | CPU |
|---|---|
| `a886ffa1` with 75 shards; one leader per cell, no handoffs, 3 ms ticks with an even second cycle | 74.4; 55.6 |
| That; the further cycles start on arrival | 49.7; 48.8 |
| Ticks of 2 ms with one cycle and batches of 8 ms; of 4 ms with two cycles and 12 ms | 45.1; 39.9 |
| Ticks of 4 ms with one slot; with two | 36.9; 37.3 |
| A delay before the first slot of 0; 300 µs | 45.4; 45.6 |

| Alone, `fleet-rate` on 20 nodes, before [cheaper cross-shard writes](cross-shard-cost.md) | No flushes | With flushes |
|---|---|---|
| `a886ffa1`, 75 shards | 85.3; 19.7 / 10.8 | 119.8; 28.7 / 18.1 |
| `a886ffa1`, 8 shards, on two other hosts | | 84.9; 21.1 / 11.1, and 94.6; 25.2 / 14.7 |
| Primaries, ticks of 2 ms, batches of 8 | 60.3; 15.6 / 7.4 | |
| Primaries, 3 and 9 ms | | 75.5; 20.2 / 10.9 |
| Primaries, 4 and 12 ms | 55.5; 20.7 / 10.1 | 68.2; 22.7 / 11.6 |
| The same with 75 shards | | 114.9; 32.5 / 20.0 |

With 256 MiB and 75 shards, a node flushes 30 tables of 60 KiB a second, which hides every other gain.

| Alone, `one-leader` | Rows/s | Cores of the leader; its loop | p99 |
|---|---|---|---|
| Receive tasks, closed loop | 167,000 | 2.5; 100% | 90 / 70 |
| With groups | 229,000 | 3.4; 99% | 66 / 47 |
| With groups, open loop | 200,000 | 3.2; 87% | 33.5 / 20.6 |
| And applies in tasks of 64 KiB, none on the loop; another host | 200,000 | 2.8; 73% | 25.9 / 15.0 |
| The same | 160,000 | 2.4; 66% | 21.1 / 11.3 |

## Wrong guesses

- **Receive tasks alone did not raise the limit.** Once one request waits in the scheduler, all do, and its maps and heap took a third of the loop: 6.0 µs per row, against 3.9 with groups. So a backlog lowered the capacity that could end it.
- **Two slots at fixed offsets** left over 1% of the reads to the next tick, when the first slot found only one reply. Hence the urgent slots.
- **Batches of 12 ms** were 3 to 5% cheaper, and within the limit until cross-shard writes began to ride the batches. They are 1% of the writes and need two batches, so the write p99 became 24 to 27 ms.
- **Shorter ticks for a busy loop** added a quarter to its demand, so one stall could leave a half-busy loop delegating for good. At `fleet-peak`, ticks of 3 ms had 40.0 µs and 32 / 15, against 53.7 and 31 / 18 with 2 ms while the host was busier. Without any delegation it had 43.7 and 30 / 16.
- **Utilization is no measure of an unpaced loop's load:** it is nearly 100% at a rate that takes 45% when paced. Pacing began only with the next second, so primaries resigned at the start of every load. It now begins within three windows of 62 ms.
- **Quick attempts at every rate** paced 28% of the cycles of 16 synchronous callers: a node that starts alone sees only its own part of their delay. They are limited to 6,000 requests per second and more. On an overloaded machine `a886ffa1` showed the same fault in one of three runs.
- **The watchdog of brief tasks** relied on a log write every 9 ms to postpone it. It is now cancelled after each task.
- Five scripted tests of the store changed their outcome with the thread of the applies. Two showed that inline applies must report the growth of the write buffers. Scripted tests keep the delegating schedule, and the seeds with batches alternate. With every apply inline, the smallest disk of `TestPurgeFreesASmallerDiskThatFilledFirst` stays full after the purge of one tenant. It has installed a snapshot by then, and the remaining rows fill it to 87%: the case's expectation is marginal, and no space leaks. Four more tests of the store then fail: on a bound of time, one of space (by 88 bytes), a count of checkpoints, and a start without the first log segments that is no longer refused. After that start every row was still present.

## Interactions

| With | Test, or why there is none |
|---|---|
| Splits, merges, moves, cross-shard writes, purges, cutoffs, erasure, holds, seals, loads, undo, feeds, backups, restores, recovery, old and full disks | Only the thread of an apply or a read changes, and both existed. A third of the simulation's seeds change it every 376 ms. An apply that may block never runs on the loop |
| Cutoff timeouts | `startCalls` and `queueGroup` subtract the time in the task and in the queue |
| Roles | A task records the connection's caller as the loop does. Authorization stays on the loop |
| Credits, large messages, TLS, half-closed and failing connections | Each test of `server/data` draws the mode for every round, also under the race detector. A task stops before a large message or request |
| Fairness under overload | A turn is at most 16 small requests, and a refusal covers its whole group |
| Leadership | It reads the loop's own time, which falls when the loop delegates |
| Mixed releases | No message changes |

## Questions for separate machines

Loopback has a round trip of 0.1 ms, one clock and no packets of 1,500 bytes, so it cannot answer these:

1. With round trips of 2 to 4 ms and clocks that differ, do longer ticks with urgent slots keep the p99 of `a886ffa1`, and what do they save?
2. Do delegated reads and [compressed pages](compressed-pages.md) help at the fivefold rate?

These runs alternated on 21 four-core servers for 20 s each, with 200 clients. The new builds have primaries, hedging and batched cross-shard steps too,
and 8 shards per node against 75. An echo took 1.9-2.5 / 13-21 ms. Latencies are the median generator's p50 / p99. No call failed, and no checker found a violation.

| Rows/s | Variant | Rows/s per core | Read | Write |
|---|---|---|---|---|
| 82,250 | `a886ffa1`, twice | 12,330; 12,440 | 9.4 / 53; 8.9 / 64 | 16.9 / 67; 15.9 / 78 |
| | 3 and 9 ms, uncompressed | 16,070 | 9.8 / 54 | 15.9 / 64 |
| | **3 and 9 ms**, twice | 17,170; 15,300 | 9.9 / 56; 11.5 / **282** | 16.0 / 66; 17.9 / **313** |
| | 4 and 12 ms, uncompressed | 17,130 | 10.1 / 32 | 17.7 / 46 |
| 411,000 | Uncompressed; compressed | 29,070; 28,770 | 22 / 98; 20 / 77 | 31 / 122; 29 / 94 |

That is **1.24 to 1.39 times, against a target of 1.5.** The bad run had three slow seconds, and peers declared one node down in it; the cause was not traced.
At the fivefold rate every cell was spread, the busiest loop was 58% busy, and loaded nodes delegated in 2 to 99% of their cycles.

## Result on one machine

Commit `df9eaf25` has all of this, and also primaries, hedging, batched cross-shard steps and bounded tables. Runs of 8 s, alone, with flushes:

| Rows/s per core; p99 | `a886ffa1`, 75 shards | `a886ffa1`, 8 shards | New, 8 shards |
|---|---|---|---|
| `fleet-rate` | 7,980; 28.9 / 18.3 | 12,570; 19.7 / 10.5 | 13,650; 23.3 / 11.8, and 15,560; 22.5 / 10.05 |
| `fleet-peak` | 16,210; 45.8 / 31.1 | Not run | 22,900; 27.8 / 14.6 |

The other shapes ran once each, as four simultaneous clusters of nine nodes with 8 shards each. That overloaded the machine, so their p99s of 14 to 200 ms say little;
the new read p99 was the higher in eight of twelve pairs. No call failed, and no checker found a violation. Rows/s per core over `a886ffa1`:

| 7-reads | 3-reads | gets | hot-channel | one-row | cold-channels | older-pages | random-keys | incompressible | long-keys | small-deletes | Mutual TLS |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1.32 | 1.25 | 1.20 | 1.19 | 1.18 | 1.16 | 1.13 | 1.10 | 1.09 | 1.05 | 1.03 | **0.98** |

These runs did not record whether the cells kept their primaries. Unary gets and scans, direct and forwarded, had 0.96 to 1.19 times the CPU per call of `a886ffa1`
in one simultaneous run of `BenchmarkOperations` on an overloaded machine. 16 synchronous callers had 0.76 to 1.47 times its rate in three such runs, the lowest before quick attempts were limited.

## What stands in the way

| Target | State |
|---|---|
| `fleet-rate`: 1.8 times within 25 / 10 ms | **Missed.** 1.71 and 1.95 times with 8 shards against 75, at a read p99 of 11.8 and 10.05 ms. **Most of that is the shard count:** with 8 on both sides it is 1.09 and 1.24 |
| `fleet-peak`: 1.55 times within them | **Missed:** 1.41 times, with 8 shards against 75, at 28 / 15 ms |
| One leader: 200,000 rows/s on four cores within them | The rate on 2.8 cores, but **26 / 15 ms** |

In a profile of `fleet-rate` with flushes, system calls for clients take 23%, scans 11%, decoding, routing and encoding 13%, peers' packets 7.5%, Raft 8%,
applies 7%, flushes 6.5%, sleeps and wake-ups 8%, and log writes 3%. No function of Tidemark has 2% apart from its prefetches. A connection carries
a call every 17 ms, so nine in ten calls have a packet of their own each way, and pure acknowledgements add a fifth.

Not built, each under 2% by that profile: pooled requests (1.6%), acknowledgements of syncs that wait for the next confirmation (1.3%), prefetching across a tick's
cached pages, and fewer unpaced windows (0.8%). Reading the kernel's page cache on a light loop would save wake-ups, but its readahead can block on a stalled disk.
A busy loop still compresses entries and encodes the responses to writes, which is 11% of its time. With 64 KiB incompressible values, 46% of a 5 s run was the first touch of fresh heap.
