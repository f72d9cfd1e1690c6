# Wake-ups, pacing and processors

The second design comes first. [The first](#the-first-design) is that of `0cfa184`.

## One loop for all sockets

[A prototype](request-path.md) needed a third of the CPU of `0cfa184`. Now the loop reads the Go clients' sockets and runs their TLS,
whichever goroutine produces responses sends them, and writes are proposed every 8 ms of wall time.

Loopback figures are from five nodes and the generator on an eight-core virtual machine, in alternating runs of 6 s on a new cluster.
The speed of such a machine varied by up to 50% within minutes. "Nine machines" are four-core servers with a round trip of 4 ms and ten
generator machines, in runs of 12 s. CPU is microseconds of all nodes per call.

| Step, in order | Nine machines, rows/s per core; one run each | Light point on loopback |
|---|---|---|
| `0cfa184` | 4,490 and 4,580 | 297-308 µs |
| Sockets on the loop, cycles at fixed instants, and the new Raft core; not measured apart | 5,940 | |
| Proposals every 8 ms | 5,800 on another cluster: no visible gain | 198 µs |
| The loop sleeps in a raw system call, and keeps its processor | From 6,180 to 6,780 | From 179-180 to 139-143 µs |
| Per-node confirmation, cached reads on the loop, direct log writes | 8,100 | |
| Neighbors' cycles alternate | 8,060 | Read p50 from 3.2-3.3 to 2.2 ms on one machine; no change on another, whose nodes chose different intervals |

The 8 ms batches merge little at the fleet rate: an entry has 1.1 commands. A node syncs 210 to 250 times a second on loopback instead of 125,
probably for the steps of cross-shard writes, which do not wait. On the nine machines, one of whose clocks was 10 ms off, it syncs 255 to 345 times.

Simultaneous cycles were a wrong guess. A message then always misses its recipient's cycle, so a round trip takes two intervals. An offset of 0.4
intervals per node makes it one, if a cycle is short enough: at the fleet rate, read p50 fell from 6.5-6.8 ms to 3.8-6.2 ms.

| All steps, with the other changes of the time; three or four runs | `0cfa184` | Now | Write; read p99, ms | Target |
|---|---|---|---|---|
| Nine machines, rows/s per core (one and two runs) | 4,490 | 7,900-7,950 | 49-51; 28-33, from 77; 52 | 12,000: missed |
| Fleet rate, µs | 207-209 | 104-110 | 23-28; 9-13 | 2.7 times less: missed |
| The same on a slower machine | 185-224 | 115-136 | 28-37; 12-22 | |
| The same two with mutual TLS | | 103-120; 122-135 | | 1.2 times: met |
| Light, µs | 297-308 | 142-159 | 15-18; 6.2-7.6 | |
| 70,000 rows/s with 24 clients, µs | 63-65 | 40-44 | 33-38; 16-19 | The machine is too small for the peak |
| Saturated, µs | 74-86 | 45-51 | | |
| 16 synchronous callers, calls/s | 9,000-11,200 | 12,100-15,600 | | |
| One caller, calls/s | 835-1,285 | 995-1,268 | | 1.5 times: the medians give 1.36 |
| Unary get at the leader; forwarded, µs (one run) | | 96; 107 | | Twice a constant server's 59: met |

What is left on the nine machines is flat. Socket calls and waits take about 27%, reads 9%, applies 14%, peers' messages 11%, admitting requests 9% and the
log write 5%. A call still allocates its request, its record and a closure, and each message a buffer; decoding and admission together take under 3%.

## When to pace, without a periodic probe

The plan was one interval derived from the load. No such function exists: 64 callers that wait for each response produce the rate and
the batch sizes of the fleet once they are paced. A hint from the client fails for callers that share a pool of clients, and for other languages.

So the comparison of a paced and an unpaced rate stayed, as a credit. Time consumes it, and each request adds the time that it would take at 80% of the
unpaced rate. Waiting callers exhaust it within about 20 ms of each second; 0.6% of their cycles were paced. It replaces the loss score, the stretcher and
the pauses in the client.

The interval first followed the loop's utilization. Nodes with the same load then chose different ones, and a read waits for the
longest on its path: the light point's read p50 varied from 2.4 to 6.1 ms at the same CPU time. It now follows the request rate.

## Credits

A stream with 8 MiB of unsent responses is not read. Its long scans wait until their expected pages fit in that credit, which also keeps them
from filling the workers' queue. A fixed number of running scans was rejected: scans without a limit are often small and frequent. A scan's credit expires
after 100 ms, or one unavailable shard would stop the scans of all others. The first version let waiting scans fill the request budget, and
kept the rest of a large message uncharged; each has a bound now.

`TCP_USER_TIMEOUT` also expires on a full receive window, so it disconnected a peer that only stalled. The transport now reads the
retransmission count of a silent connection from `TCP_INFO`.

## Rejected

| Option | Gain | Why not |
|---|---|---|
| Starting log writes on the loop, under a watchdog; [adopted later](pacing.md) | 2-3% of CPU when paced; 9-18% for synchronous callers, at 2-7% more calls | A blocked disk would stop reads for 12 ms |
| A heap goal of 1.5 times the live heap instead of 3 | 3-7% in the first 17 s at 100,000 rows/s, where page faults are up to 20% of the CPU | Four times the collections, for as long as the node runs |
| Sending to peers before the cycle's reads; the default timer slack | Within the noise | Together 5% more CPU on nine machines |
| Keeping the processor of an unpaced loop whose cycles mostly start tasks | Within the noise | |

## The first design

### Problem

At the fleet's per-node rate the first real cluster took 690 µs of CPU per write call and its read,
against a target of 250. It ran 5,000 cycles per second and node, each with a few microseconds of work. On
these virtual machines a wake-up from idle costs far more than the work.

### Method

Five nodes on a 32-core AMD EPYC virtual machine with one disk, profile `messaging`, open loop. CPU is
microseconds of all nodes per write call and its read. **Fleet rate** is 20,830 rows/s on 375 shards;
**high rate** has 20 shards. Unless noted, a figure is the median of three runs of 3 to 4 s on a new
cluster, with the range in brackets. Such runs have little compaction and many page faults, and the host
had other tenants: compare within one table only. Differences under 5% are noise.

### Each change alone

| Variant | Fleet rate | Read p50, ms | 150,000 rows/s |
|---|---|---|---|
| Blocking `epoll_wait`, 6 processors | 697 (680-700) | 1.3 | 114 (114-127) |
| Wait in the runtime's poller; raw socket calls | 671 (650-681) | 1.5 | 113 (112-115) |
| That, and GOMAXPROCS follows the demand | 571 (566-585) | 1.4 | 104 (100-107) |
| That, and 1 ms cycles instead | 463 (453-476) | 4.4 | 108 (100-108) |
| Both | 490 (489-492) | 4.6 | 101 (90-101) |
| Both, with 300 µs of timer slack | 434 (418-438) | 5.0 | 101 (92-102) |
| Both, with 2 ms cycles | 426 (419-456) | 8.4 | 99 (96-109) |
| Both, allowing one processor | 464 (441-473) | 5.5 | 98 (92-101) |

- The runtime's poller matters at idle: 2.7% of a core instead of 6.0% ([failure-detector.md](failure-detector.md)).
- The timer slack slows the runtime's monitor thread, which was 14% of one profile. Restoring a small
  slack on the other threads gained 0.4 ms of read latency and cost 16% more CPU.
- One processor raised the unpaced read p99 from 6 to 22 ms, so the minimum is two.

After the clients began to follow the node's interval, at the fleet rate:

| Variant | CPU | Read p50, ms |
|---|---|---|
| Unpaced, polling | 521 (513-571) | 1.0 |
| Unpaced, [reader goroutines](../experiments/reader-goroutines) | 649 (571-654) | 1.0 |
| Paced, polling | 304 (282-411) | 5.3 |
| Paced, reader goroutines | 438 (434-489) | 5.0 |
| Paced, without spacing client requests and write responses | 381 (373-465) | 4.2 |
| Paced, 2 ms | 287 (250-287) | 9.0 |
| Paced, mutual TLS (beside 330 without) | 353 (336-407) | 5.6 |

### When to pace

A fixed interval is wrong for callers that wait for each response. Their rate and concurrency can equal
the fleet's, so no threshold separates the two. The loop therefore probes once a second whether pacing
lowers the arrival rate. All nodes probe in the same wall-clock window; a node that probed alone would see
only its own share of a caller's latency.

| Closed loop, rows/s | Never paced | Always paced | Probing |
|---|---|---|---|
| 32 callers | 17,500 (15,500-18,200) | 5,700 | 15,100 (15,100-15,500) |
| 256 callers | 89,900 (66,400-94,000) | 46,400 | 82,500 (71,500-86,400) |

Three versions of the probe were wrong. Decaying sums let one stall turn pacing off for seconds. A score
that paced after one probe slowed closed-loop callers at their start, which is the likely loss in the table
above. Counting from the start of each window is biased, because the change of mode holds back or releases
the requests of a few intervals; on a noisy host, pacing then stopped when CPU was scarcest. The last two
corrections have model tests, but the table was not measured again. On an overloaded machine, 64
closed-loop callers still had 12 to 38% of their cycles paced.

One client with one write at a time is never paced. Its p50 is 1.1 ms (1.0-1.3), against 0.67 ms for
[the round trips and an fsync alone](../experiments/latency-floor): 1.6 times, where the target is 1.5. That
floor overwrites a file, and a new cluster's log still grows, which made a sync 478 µs instead of 354.

### Read latency against CPU

A paced read waits for the client's batch and for three cycles. The runtime also rounded each sleep up to
a millisecond, so that "1 ms" was 1.4 to 1.6 ms; a timerfd now ends the sleep. At 250,000 rows/s:

| Cycle | CPU | Read p50, ms |
|---|---|---|
| Unpaced | 79 (78-93) | 4.4 (4.0-10.8) |
| 500 µs | 68 (67-68) | 4.7 |
| 1 ms | 60 (57-61) | 6.1 |
| 1.5 ms | 55 (54-56) | 7.7 |
| Requests every 1 ms, [polling every 500 µs](../experiments/half-interval-polling) | 62 (62-63) | 5.5 |
| Requests every 2 ms, polling every 500 µs | 56 (56-59) | 6.1 |

The guess was that cycles without new requests would be nearly free. In steady state (200,000 rows/s after
70 s, one run, the variants taking turns every 2 s, latency measured in the server), CPU followed the number
of cycles, whatever they did:

| Variant | Cycles/s | CPU | Read p50 / p99, ms |
|---|---|---|---|
| Polling twice per 1 ms | 1,483 | 94 | 3.2 / 11.9 |
| With a spare processor | 1,468 | 103 | 3.3 / 11.4 |
| And confirming with all four followers | 1,489 | 106 | 3.0 / 7.8 |
| The same with all 6 processors | 1,468 | 107 | 3.0 / 10.2 |
| The same with 12 reads per task instead of 32 | 1,505 | 112 | 2.8 / 9.6 |
| The same, polling three times per 1 ms | 1,769 | 114 | 2.8 / 14.1 |
| The same, polling four times per 2 ms | 1,469 | 105 | 3.3 / 11.3 |
| The same, polling once per 1 ms | 902 | 92 | 3.7 / 8.5 |

So the loop has one interval, and no spare processor, although 6 processors had lowered the short runs' p99
from 13 to 10 ms. A round of four or more reads goes to all followers, so that one slow follower does not
delay it. The default of 750 µs is a compromise between the CPU target and the read p99 limit. The three runs
of 500 µs, 750 µs and 1 ms that should have decided it were spoiled by the host; the best run of each gave
77, 66 and 64 µs at a read p99 of 9.0, 15.8 and 16.3 ms.

### A spare processor, after the page cache

With cheaper reads, CPU could be traded for the read p99 again. One run at 250,000 rows/s on an idle machine, 224 s
after 70 s, with the variants taking turns every 4 s and `GOGC=200`. Latencies are the quartiles of each second's p99.

| Variant | Cores | Write, ms | Read, ms |
|---|---|---|---|
| 750 µs | 8.1 | 16.4 / 18.4 / 24.0 | 8.8 / 10.0 / 14.5 |
| **750 µs, one more processor** | 9.1 | 14.2 / 16.9 / 20.7 | 7.8 / 9.0 / 10.4 |
| 750 µs, all six processors | 9.0 | 14.8 / 16.5 / 31.9 | 8.0 / 8.9 / 10.7 |
| 750 µs, table writers yield every 16 blocks | 8.5 | 17.2 / 19.4 / 24.7 | 9.9 / 11.2 / 15.7 |
| 500 µs | 9.0 | 14.2 / 17.4 / 21.9 | 7.5 / 9.2 / 13.4 |
| 500 µs, one more processor | 9.4 | 12.4 / 14.7 / 32.0 | 6.8 / 8.0 / 11.6 |
| 1 ms, one more processor | 8.3 | 16.1 / 18.5 / 23.4 | 9.0 / 9.8 / 12.1 |

A second run, on a contended host, also put the spare processor first: a median read p99 of 9.1 against 15.6 ms. A node
now keeps one from 1.25 cores. Its heap goal is three times the live heap, because marking covered 1.7% of the time at two;
that change was not measured by itself.

Profile-guided optimization gained 0.9% and 0.2% in two runs of two clusters side by side. It is not used.

### What is left

On 18 nodes with 375 replicas and 2,083 write calls per second each, the cost was 319 µs (308-352) at 1 ms
and 296 µs (285-307) at 2 ms, on a noisy host. The target of 250 is missed. A 12-node profile has 46% in
Raft, the replicas and the loop's own work, 10% in peer sockets, 9% in log syncs, 9% in gRPC and 11% in the
scheduler. [packets.md](packets.md) continues with the interval on saturated machines.

With [merged appends](prompt-followers.md), three runs of 10 s on the same 18 nodes gave 280, 256 and 293 µs.
They say little: the machine's load average was 58 to 88, so cycles were 3 to 6 ms apart and the read p50 was
27 to 90 ms. Two runs with the data in memory files and cycles 1.8 ms apart gave 283 and 290 µs. The profile is
flat. About a third of it is Raft's steps and outputs, mostly cache misses on a shard that was last touched 35 ms ago.

On an idle machine the same load costs more, 371 and 372 µs, at a p99 of 22 ms per write and 12 ms per read: cycles are then
as short as the default allows, and a busy machine had only batched more. A node runs 1,040 cycles, 570 syncs, 8,300 socket calls and 21,000 messages
each way per second, and two prompt followers cannot need fewer messages. The kernel has 40% of the profile, a third of that in context switches; the runtime's monitor
thread has 5%. No function of the program exceeds 2%.

## Shorter intervals at peak

On a quiet 32-core machine, the rebuilt loop raised the read p99 at 250,000 rows/s from 9-17 ms to 31-33 ms. Two guesses were tested at
90,000 rows/s, with one 8 s run per version on each of 35 busy eight-core virtual machines. The cells are medians.

| Version | Rows/s per core | Write p50 / p99, ms | Read p50 / p99, ms |
|---|---|---|---|
| Intervals of 2 and 8 ms | 25,400 | 20 / 68 | 10 / 49 |
| Both halved above 12,000 requests per second | 24,000 | 18 / 77 | 10 / 62 |
| 2 and 8 ms, without cross-shard writes (other machines) | 27,700 | 18 / 58 | 8 / 45 |
| Release 0.1.0 | 19,800 | 43 / 225 | 29 / 201 |

Halving cost 5% of CPU and did not shorten the tail, so it was not kept. These machines were too noisy to exclude either guess. The
unpaced window that the pacer measures every 8 s is an untested third one.

[Single runs on a quiet machine](past-performance-runs.md#variations-of-the-peak) then supported the first two guesses. With the defaults, each of
12 consecutive seconds had a read p99 of 28 to 34 ms, so a window every 8 s is not the cause. With 1 ms cycles each second had 20 to 23 ms.
Without cross-shard writes six of ten seconds had 11 to 14 ms, and the others 18 to 55 ms.
