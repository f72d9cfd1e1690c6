# The wait after a leader fails

## Problem

At 80% of peak load, writes waited up to 979 ms after a partition and 934 ms after a disk stall, against a limit of 800.

A trace of real processes split one such wait: 430 ms of detection, 6 ms from the PreVote to the new leader, and
about 180 ms for the client's route poll and the backlog. So the common case is detection, and the misses were
elections that failed at first. `TestLeaderFailureUnderLoad` finds those in virtual time, with nodes whose heartbeats are
out of phase.

## Changes

Mean / longest time to the next acknowledged write, in ms, over 100 trials. Each row adds to the one above.

| Change | Kill | Pause | Cannot send | Cannot receive | Stalled disk | Two paused |
|---|---|---|---|---|---|---|
| Before | 11 / 132 | 512 / 613 | 513 / 627 | 1,151 / 1,832 | 560 / 607 | 529 / 628 |
| Ignore a leader that cannot receive | same | same | same | 612 / 684 | same | same |
| Keep a PreVote that precedes the voter's own detection | 10 / 25 | 474 / 542 | 473 / 542 | 581 / 657 | same | 492 / 588 |
| A sync of 300 ms is a stall if the peers' are faster | | | | | 354 / 412 | |

After lazy followers began to get merged appends, over 640 trials:

| Change | Kill | Pause | Cannot send | Cannot receive | Stalled disk | Two paused |
|---|---|---|---|---|---|---|
| Before | 10 / 27 | 473 / 592 | 470 / 669 | 577 / 787 | 360 / 415 | 488 / 734 |
| Of two crossing candidates, the worse yields | 10 / 29 | 471 / 549 | 473 / 592 | 578 / 744 | 361 / 422 | 486 / 559 |
| A peer is down as soon as its heartbeat says that it hears nothing | 10 / 38 | 474 / 738 | 472 / 564 | 478 / 589 | 357 / 415 | 488 / 563 |
| Keep the best early PreVote, in the order that decides who yields | 10 / 27 | 472 / 617 | 471 / 668 | 477 / 592 | 359 / 421 | 488 / 621 |

The longest of 640 is one campaign backoff more or less, by chance. The timeout stays at 500 ms: a shorter one would buy
its difference with needless elections.

In clusters where a coordinator does not watch its participants, two writes of 90 took 1.4 s. They had learned of the new
term before it had a leader, and responses carried a route only if the term differed; one retry then went back to the
silent node. Both are fixed. The client also polls a node that left a poll unanswered only as a last choice.

Only a leader's two neighbors have its whole log, and a hash chose between them. In one traced pause, all three of the
node's shards went to one neighbor, which stayed overloaded until the balancer moved one 3 s later. The neighbors now take
turns in key order: with 20 shards, no survivor gains more than half, where two failures of five had given one 3 of 4.

## The client's backlog

With two nodes paused, the longest write was still 830 to 1,000 ms, 350 to 500 ms after the elections. A trace of the client showed
sweeps of 40 to 120 ms, which also held up the route polls. A sweep yielded the processor every 256 calls, and looked up a route and formatted
an error for each. Fixing that shortened the sweeps to 20 to 70 ms, and the longest write not at all.

The order was the cause. Shards recover some tens of milliseconds apart. The first one's whole backlog was sent at once, and the oldest
calls of the next waited behind it on the node; a cross-shard write then paid that queue at each of its steps. Retries now have a window
of 2,048, and wait in the client, oldest first. In alternating runs at 144,000 rows/s on a busy machine, the longest write was
995, 967 and 983 ms without that, and 635, 745 and 705 ms with it.

The same trace showed 1,800 calls taking 300 ms to resume after a leadership transfer, because each success released four more. It now
releases 32; that was not measured by itself.

Before that change, one pass on an otherwise idle 32-vCPU machine with a contended host gave these longest writes at the three faults:
`leader-kill` 446, 115 and 99 ms; `leader-pause` 635, 725 and 676; `leader-partition` 688, 668 and 590; `stalled-disk` 469, 432 and 475;
`two-nodes` 1,004, 293 and 440. `rolling-restart` had 29 ms, and `overload` recovered in time.

What remains is capacity. With two of five nodes gone, three lead everything at 80% of the peak of five, and returning nodes get no
leadership for 10 s. A shorter delay was not tried.

## What failed

- Ignoring every leader that is down, not only one that is heard, dropped the appends of leaders that had merely stalled.
  Large entries and elections were repeated on starved nodes.
- Answering all early PreVotes let two candidates pass, and raised the p99 of a pause from 543 to 592 ms.
- A stagger of 10 ms instead of 25 changed no mean by more than 4 ms.
- With the 300 ms threshold, a stalled loop looked like a stalled disk under overload, because a sync ends on the loop.
  Disks that stall together also made their nodes hand leaderships to each other, a heartbeat before they knew.

## Overload

At five times the peak, waits still reached 10 s after the client had begun to refuse calls, and in two runs of three the last
backlog outlasted the 5 s allowed. A connection may queue without limit for 10 s, for the sake of outages, and earned those 10 s again
as soon as it had drained. Remembering the overload per connection changed nothing: the backlog moved to the next one.
Remembered per client, the longest wait in the last 7 s of the overload was 2.7 s, in one run.

## A campaign that nobody heard

After a stall of most nodes, the backoff between campaigns is 20 to 40 s. If the only voters with the whole log campaigned while the
others were down or unverified, the shard waited that long, although the others soon campaigned themselves and were refused. A pre-candidate
now answers such a campaign by repeating its own request, which Raft cannot tell from a delayed message. A shorter backoff would have
brought back the endless elections of [starved nodes](starved-nodes.md).

That removed the case in the test, but not the whole fault: on real processes, 2 of 56 trials still took 7 and 24 s, against 3 of 43 before.
