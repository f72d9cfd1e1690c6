# One limiter, and overload by queue delay

[Admission](admission.md) has replaced the node's part of this design.

## Problem

After 14 s of overload, latency at 70% of the peak was normal again only after 12 to over 45 s. A node admitted a sixteenth of its memory
in requests, the sockets held more, and the client refused nothing for 10 s. A backlog of one second takes 3.3 s to drain at that load,
so recovery within 2 s allows 0.6 s in all queues together. With many small clients, none ever refused a call.

The server also had five kinds of limit, each with its own waiting: polling, channels, a channel per user, maps and a slice.

## Design

`limiter.Limiter` replaces them: a sum of weights, a fair queue by user, and an optional refusal by delay. Each stage has one.

**The node** starts 1,024 requests per cycle, and queues the rest. Once that queue has lasted a second, it refuses what has waited 100 ms.

| Signal of overload | Verdict |
|---|---|
| Requests in flight | Not built. Those of one stalled shard would fill the limit, and slow syncs would cap the throughput. |
| Latency of the answers, in the node or the client | Not built. If a slow disk alone exceeds the target, the limit falls to its minimum and stays there. |
| Credits for each connection | [An earlier experiment](../experiments/unreleased-features/README.md). It recovered in 1 s, but its client failed calls after 50 ms, on busy test machines too. |
| Requests per cycle (kept) | A queue lasts only while the loop is saturated. It does not see a bottleneck in the read workers, the disks or the followers, which only the memory limits bound. |

**The client** must fail calls, or the backlog only moves there. But a slow machine also has long queues. What separates the two is
growth: callers of bounded concurrency reach their highest number of pending calls at once. So calls fail only after five new highs
within one backlog, which takes at least 2.5 s.

## What each step gained

Real clients and the real scheduler ran in virtual time, on a modelled loop that serves 10,000 requests per second and spends a tenth of
a request's time on a refusal. The overload lasts 14 s, and the normal p99 is 4 ms.

| Step | Write p99 2 s later: one client at 5 times the peak; 10 clients at twice | Goodput of 100 clients at twice the peak |
|---|---|---|
| Refusal by delay, and detection by growth | 220; 112 ms | 86% (300 clients at 1.5 times) |
| The client drops the calls that were queued before the detection, and queues an eighth of a window instead of half | 4; 4 ms | 87%, together with the next row |
| New calls fail for 50 or 100 ms after a refusal | Unchanged | 0.3 points on top of the next row, so it was removed |
| A refusal cuts the window to the calls in flight, down to 4 instead of 64 | 4; 4 ms | 95% |

My wrong guess was that new calls cost that goodput. The window was the cause: a hundred windows of 64 exceed what the node answers within
its delay, so retries were refused again and again.

## On processes

`overload-recovery` and `many-clients` ran three times per version, alternately, each on 8 cores of a 32-core virtual machine. The host
withheld 116 s of CPU time in the first earlier run, and 168 and 390 s in the first and third later ones.

| Figure | Before | After |
|---|---|---|
| Peak on three cores, thousands of rows/s | 62, 125, 140 | 136, 151, 119 |
| Share of it during the overload | 1.48, 1.00, 1.02 | 0.92, 1.00, 0.78 |
| Write p99 2 to 5 s later, as a multiple of the earlier one | 0.5, 0.7, 1.0 | 1.0, 0.2, 0.6 |
| Cutoffs that timed out | 1, 37, 70 | 0, 0, 0 |
| The same multiple after a pause under 1,000 clients | 0.6, 1.0, 1.0 | 1.3, 1.1, 87 |

So with one client on fast nodes, the earlier code recovered too: its 200,000 pending calls are only 1.5 s of work there. The run with 87 was not examined.

## Bulk purges

A purge costs each replica's loop about as much as a few puts, but a node started thousands in one cycle. It now runs 24 at once while it has
other traffic, and the client holds the rest of a job in a queue that its other calls pass. Beyond 64 at once, the purges of a shard share their
request for a cutoff. In the quietest of those runs, with a limit of 32 and a normal read p99 of 4.2 to 4.4 ms:

| 60,000 purges on 100 shards | Others' read p99 before; after, ms | Duration, s | Failed purges in the three runs |
|---|---|---|---|
| With a retention | 81; 7.8 | 1.5; 5.6 | None |
| With a default cutoff | 48; 9.5 | 1.3; 3.8 | 53,000 to 56,000; 2,410, 0 and 2 |
| With a name | 106; 10.2 | 7.0; 9.2 | None |

Two of those exceed twice the normal p99, hence 24, which was not measured on processes.
A fixed limit would cap a node at a few thousand purges per second, and time out a job on
one shard, so it rises after 10 s of backlog. Three puts of 4 MiB per second raised others' read p99 by 1.5 to 1.9 times, before and after.

## Connections

Only file descriptors limited them. Over 500 idle connections, each took 5 KiB of heap and stacks if framed, and 66 KiB with gRPC; TLS added
8 to 10 KiB. They are charged a little more than that. HTTP connections and unfinished handshakes are still not charged.
