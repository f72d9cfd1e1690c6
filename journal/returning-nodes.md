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

## Wrong guesses

- **A relay that succeeds its paused leader keeps the call until its timeout.** The test for it passed without the fix, because a call fails once its peer is down.
- **The fleet's 35 transfers per second come from noisy rates.** With log-normal rates that vary each second, 18 simulated nodes made 7 to 9 in 20 s. In the fleet, 13 nodes
  changed their leader share within 70 s, as their hosts' load did. That is the likelier cause, and it was left alone.
- **A node that heard a peer only after 11 s was in a backoff.** That peer took 10 s to start.
