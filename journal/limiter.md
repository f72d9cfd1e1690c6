# One limiter, and overload by queue delay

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
