# Pacing within the latency limits

## Problem

[Cycles at fixed instants](event-loop.md) saved CPU, but the read p99 at `peak` was 31 to 36 ms against a limit of 10. A trace of the slowest 1%
showed a loop that was 82% busy. Messages missed their recipient's cycle, a log round took 11 ms, and 98% of those reads had waited for
a cross-shard write, which needed [several such rounds](two-round-commit.md). Garbage collection overlapped at most 5% of them.

Pairs are write / read p99 in ms, and CPU is rows/s per core. **A figure without a range is one run of 3 to 10 s** on a 32-core virtual
machine, where CPU varies by 10%. "Simultaneous" means three runs of two five-node clusters on the same cores, with files in memory.
That resolves about 2%.

## The measurement came first

| Fault | Effect | Repair |
|---|---|---|
| The generator recorded calls in one growing array, under one mutex | `bursts` had 274-319 / 240-259, and 33 / 33 with the next repair too | 16 stripes of fixed chunks, and four times the streams |
| An idle Go runtime rounds a sleep up to 1 ms | That counted as latency | A timerfd. It hung the tests in virtual time, so only the command uses it |
| The kernel queued the generator behind the checker | Read p99 at `light` of 3.7 instead of 2.3 | `measure` runs the checker at idle priority |
| Five nodes have few peers | 12,800-15,800 at `fleet-rate`, against 9,900 on 20 | The point has 20 nodes |

With thousands of connections the generator takes 55 µs per call, more than the servers. On 20 nodes `fleet-peak` reached only 283,000 of 400,000 calls/s,
so it has nine. The prototype's trace returned nine timestamps with each response. The product keeps histograms of one request in 31 instead, which needs no switch, no
protocol field and no common clock. They omit the wait in the socket, which is half a tick on average.

## What each change gains

| `peak`, in its first 8 s | CPU | p99 |
|---|---|---|
| Before | 46,300 | 27.0 / 30.7 |
| **All four** | 42,000 | **21.0 / 11.7** |
| Without cycles between ticks | 45,200 | 24.3 / 22.1 |
| Without the worker that reads and sends | 44,900 | 28.0 / 15.7 |
| That worker waits in the Go scheduler, not in a futex | 42,100 | 24.7 / 15.4 |
| A worker starts the log writes, not the loop | 42,400 | 23.0 / 12.7 |

The shorter tail thus costs 9% of the CPU. The prototype read its clients every 2.7 ms, and had 18 / 9.3 at no cost, on another machine
and with reserved timestamps. It also had three modes, selected by the rate per connected peer. Cross-shard writes connect all nodes, so that rule
fails in a fleet. Now each tick permits one cycle per 16 of its own requests, up to three, which needs no estimate and follows a burst at once.

Starting log writes on the loop was rejected before, because a blocked file system stops reads until the watchdog moves the loop to another goroutine.
That is at most 12 ms, and workers then start the writes for 200 times as long. Renewing the loop's time slice
took preemptions and the runtime's monitor thread from 2.9 to 1.5% in an earlier profile, and was not measured again.

| Point | Variant | CPU | p99 |
|---|---|---|---|
| `light` | Before: 1 ms ticks, 8 ms batches | 10,500 | 12.5 / 4.0 |
| | **0.5 ms ticks, 4 ms batches** | 8,400 | 7.3 / 2.9 |
| | The same on a second machine, with the idle checker | 7,400 | 7.1 / 2.4 |
| | There, 2 ms batches | 6,800 | 5.9 / 2.7 |
| | There, simultaneous 1 ms ticks, and peers wake the loop | 7,600 | 7.9 / 3.9 |
| `fleet-rate` | Before; after | 11,000; 12,500 | 20.2 / 10.6; 19.4 / 9.8 |
| `saturated` | Before; after | 31,200; 32,400 | 30.7 / 17.0; 23.7 / 13.1 |
| `bursts` | After, on the two machines | 25,200; 23,600 | 30 / 18; 31 / 22 |

`bursts` misses its limits only in the burst's own second, with a confirmation p99 of 8 to 16 ms. Its 200 clients need a system call for most requests, so a tick is long.
Two remedies stayed within the spread of three runs, 26-36 / 17-26. Four processors, a dedicated reader and a larger prefaulted heap before the burst
gave 25-33 / 17-24. Ticks of 1 ms gave 23-45 / 15-32, for 9% more CPU.

## Result

Three alternating runs with one generator, on a third machine with a busy host. "After" includes [two prompt peers](two-prompt-peers.md) and the commit in two rounds.

| Point | `0e3393e`: CPU; p99 | After |
|---|---|---|
| `peak`, first 8 s | 40,700-46,300; 28-56 / 31-39 | 39,300-40,400; 19-23 / 11.4-13.6 |
| `fleet-rate` | 9,700-10,600; 21-39 / 11-24 | 11,400-12,500; 21-24 / 12-15 |
| `fleet-peak` | Not run | 19,400-19,900; 28-31 / 17-18 |
| `bursts`, one second in four | 25,500-26,400; 53-65 / 39-54 | 23,500-25,600; 26-36 / 17-26 |
| `light` | 9,600-11,100; 13-15 / 3.7-4.7 | 7,400; 6.8 / 2.5, and twice 8,400-9,200; 12.5 / 4.7 |

The runs of `light` began 4 s after the splits. In local repeats, a node then still led up to five of the ten shards, and so used 2 ms ticks. After the point's
default of 10 s all used 0.5 ms. A node that stays above 3,000 requests per second has the longer latency even if its peers are idle.
At `fleet-peak` the loop is 60% busy and a confirmation takes 4 ms, so one loop bounds the latency there.

## Rejected

[The patch](../experiments/pacing-variants) has the first five. The second machine's host was busy: its runs of `fleet-rate` had 11,900 to 13,900
and a read p99 of 8.4 to 12.3, so it could show only a large gain.

| Design | Result |
|---|---|
| Lazy followers' entries wait for another log write | +1.5, +0.4 and -2.3%, simultaneous. Batches and cross-shard writes explain nearly all of a node's 240 syncs a second |
| Ticks a third of an interval apart within a cell | The one run without it had the best read p99, 8.4 |
| Sending to peers before applies and reads | Mean confirmation about equal; read p99 of 9.9 against 9.8, and 2.9 against 2.9 at `light` |
| 4 ms batches on a busy node | Write p50 of 9.1 instead of 11.3, but a similar p99, and more entries and syncs |
| Simultaneous 4 ms ticks, with peers waking the loop | 11,800 at 19.3 / 11.7: twice the cycles for the same tail |
| Prefetching the next client's connection | +1.1, +1.1 and -3.5%, simultaneous |
| CUBIC instead of the machine's BBR | Within 1%, simultaneous, on loopback |
| Profile-guided optimization | +1.9 and +2.0% simultaneous, and +14% in an overloaded pair. Every build would compile all packages twice |

## The disk at `peak`

After 95 s the prototype had 180 / 245 on disk and 16 / 9 with files in memory: commits stalled for 200 ms.
**That stall did not recur** in the one run of 110 s that was made here, at 28,300 and 22.8 / 13.7. Its disk wrote 250 to 820 MB/s and discarded up to 180 MB/s,
and the worst second after the first 30 had 52 / 36, at 410 MB/s. Slow seconds followed neither rate. The earlier host's disk is the likely cause, but that is unproven.

Reads should not notice such a stall, and they did in two ways. They waited for cross-shard writes. And a latest read waits until the commit index is applied, while a leader
applies only what it has synced. If its followers committed an entry first, all reads of the shard waited for its disk. A leader now commits only what it has
synced. No write is answered later, and in the simulation a read finishes while the leader's log is stalled.

| Bytes written per row, on five replicas | Log | Flushes | Compactions |
|---|---|---|---|
| 2,079 | 508 | 434 | 1,137 |

Padding was a wrong guess: 574 syncs a second add about 23 bytes per row. A row takes about 90 bytes in a table, and the point's two-minute erasure deadline rewrites it 2.6 times.

## Where the CPU goes

Percent of the nodes' samples, on six shared cores:

| Part | `peak` at 110,000 rows/s, after 85 s | `fleet-rate`, nine nodes | `light` | `saturated` |
|---|---|---|---|---|
| System calls for clients | 11 | 17 | 15 | 26 |
| System calls for peers | 5 | 6 | 16 | 5 |
| Decoding and admission | 8 | 9 | 9 | 10 |
| Reads | 16 | 9 | 9 | 16 |
| Applies, with the responses to writes | 14 | 15 | 7 | 15 |
| Flushes and compactions | 25 | 0 | 0 | 0 |
| Sleeping and polling | 2 | 5 | 11 | 2 |

No function of Tidemark has over 2% at `peak`. Allocation has 5%, for 3.8 KB per row: write buffers 23%, cached pages 15%, peer messages 13%, requests 18%.
Decoding without allocation could save about 1%, and was not built. With 200 clients nearly every call has a packet of its own each way, so no batching in
the node shares those system calls. `saturated` used 4.2 of five cores, before and after, once the generator had eleven.

Mutual TLS cost 8, 12 and 13% at `fleet-rate`, simultaneous. The cipher is a third of that.

## Batch intervals again

The steady state of `peak` has [its own entry](steady-peak.md). These are single runs on a quiet 32-core virtual machine.

| Variant | `light`: CPU; p99 | `bursts`: CPU; p99 |
|---|---|---|
| Before | 6,400; 9.1 / 3.7, and 7,070; 7.9 / 2.6 | 19,900; 51 / 37, and on another machine 25,700; 26 / 18 |
| **Batches of 3 ms** | 7,280; 6.0 / 2.4 | |
| That, with ticks of 0.375 ms | 6,570; 5.6 / 2.1 | |
| The generator on other cores | 7,620; 7.2 / 2.5 | |
| A log segment that is filled with zeros in advance | 7,240; 7.3 / 2.5 | 23,800; 23 / 14 |
| At least four processors | | 22,900; 30 / 19 |
| Batches of 4 ms on a busy node | | 24,300; 23 / 14 |
| The last three together | | 23,800; 19 / 12 |

A light node now has three batches in 8 ms, so that one coincides with a busy node's. In three alternating pairs the write p99 fell from 6.9-7.9 to 5.7-7.1, with CPU within 3%.
No variant reached a read p99 of 2 ms. Segments are not filled in advance, because that helps only until the log first recycles them.

[Batches of 4 ms after a tick of 32 requests](../experiments/pacing-variants/heavy-batches.patch) were adopted and withdrawn. Their CPU was equal in simultaneous runs, and their latency undecided:

| Three pairs | 8 ms | 4 ms |
|---|---|---|
| `fleet-peak` on five nodes, alternating on a busy machine | 23 / 13, 23 / 12, 26 / 13 | 18 / 10, 442 / 428, 17 / 8 |
| `fleet-peak`, alternating; the host delayed the second column's runs far more | 37 / 23, 30 / 18, 24 / 14 | 42 / 26, 131 / 110, 96 / 70 |
| `bursts`, in the same runs | 28 / 19, 27 / 18, 31 / 22 | 27 / 20, 42 / 34, 61 / 46 |
| `bursts`, simultaneous on a busy machine | 31 / 23, 187 / 179, 77 / 69 | 38 / 32, 377 / 371, 225 / 216 |
