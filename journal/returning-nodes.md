# Nodes that return

## Problem

On 120 machines, the return of a zone cost more than its loss: the longest write took 1.9 s against 1.1. After a power loss of all machines, the clients refused
967,000 calls just as the service resumed. On five processes, `two-nodes` had writes of up to 5 s, mostly in its later rounds. The simulation has neither TCP nor
the Go client's queues, and its timed tests give a node only one fault.

## Causes and changes

| Cause | Change | Evidence |
|---|---|---|
| A client kept the probe results of a node's earlier crash, and so bypassed it at the next stall. A forwarder that was itself cut off answered all probes, and kept the calls. | Old results expire, and a stalled call leaves its forwarder when the bypass ends. | In a trace, 682 calls waited 2.9 s in one of twelve rounds. |
| A second failure within 30 s cost a node its leaderships for 10 s, while the others were saturated. | A busy node waives that probation. It still holds after a stall. | A timeline of `two-nodes`. |
| The kernel repeats a SYN or a lost segment after up to as long again as the partition has lasted. A node led again long before that. | Dials overlap, 200 ms apart. A client replaces a silent connection to a node that wins an election. | Inferred from the fleet's logs; only unit tests show it. |
| Calls that waited for an outage counted as the growth that marks an [overload](limiter.md), once the first nodes had returned with a backlog. | Growth does not count while most pending calls have met an outage. | Inferred too. Four variants of `power-loss` on one machine refused no call before the change either. |
| Each shard without a leader got a retry every 150 ms from each client. | A client's searches share one rate. | With 3,000 shards, 2.8 and 3.0 requests per call instead of 4.1 to 4.7; no faster recovery. |
| One follower forwarded all calls of a bypassed shard. | Keys spread over the followers. | At 70% of the peak, p99 stayed at 230 to 820 ms before the change. |

## Results on a quiet machine

Two scenarios ran at a time on a quiet 32-core virtual machine, each with its generator on 16 cores and its data on tmpfs. The load was `--load-share 0.7` of a peak of 182,000 to
283,000 rows/s. Each ran once unless noted, before the last change above.

| Scenario | Result | Target |
|---|---|---|
| `leader-kill`, twice | **119 to 326 ms** | 100 |
| `leader-pause` | 436 to 442 ms | 500 |
| `two-nodes` | 371, 342 and **680 ms**; at their returns 108, **199 and 1,630** | 600; 150 |
| `rolling-restart` | **309 ms**, and 69 without a fault. At 20,000 rows/s, twice: 43 ms | 100 |
| `nodes-return`, twice | 1.1 to 1.7 times the normal p99 after 3 s; **1.3 to 4.1** before | 2 |
| `half-cpu` | 0.007% of the calls | 1 |
| `client-partition` | 877 ms, but p99 stayed **36** times normal | 1,000; 1.5 |
| `noisy-tenant` | 1.6 times with large values, and 1.3 to 1.9 with purges | 2 |
| `overload-recovery` | 94% of the peak, and a normal p99 2 s later. Two earlier runs: **85 and 87%** | 90 |
| `overload` | 91% (earlier **76%**), but a p99 of **107 ms** afterwards. The peak itself had fallen to 76% by then. | 80; 36 |

A kill pays for [the late end of its sockets](crash-detection.md). Its shards then go to two neighbors, whose load rises by half, to about their capacity, so the backlog drains slowly.
Three of five nodes are at their capacity too, and a returning node's replay takes three of the shared cores.

At their own loads, before these changes, `slow-follower`, `lagging-follower`, `leader-partition`, three `degraded` scenarios and two runs of `many-clients` met every limit. `leader-pause` did in one run of two.

## An idle node lost its share

A node without requests shed half of its leaderships in one simulated run. Its own background syncs took 8 ms, and its idle peers reported none. Such a node now needs a peer's
sync as a reference before mild slowness counts.

## Wrong guesses

- **A relay that succeeds its paused leader keeps the call until its timeout.** The test for it passed without the fix, because a call fails once its peer is down.
- **The fleet's 35 transfers per second come from noisy rates.** With log-normal rates that vary each second, 18 simulated nodes made 7 to 9 in 20 s. In the fleet, 13 nodes
  changed their leader share within 70 s, as their hosts' load did. That is the likelier cause, and it was left alone.
- **A node that heard a peer only after 11 s was in a backoff.** That peer took 10 s to start.
