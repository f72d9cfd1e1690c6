# Degraded nodes

## Problem

Health was a decision at 500 ms of silence or 300 ms of one sync. On nine real machines, a node with 100 ms of delay kept its
leaderships, failed 22,802 calls, and was called up. Any report reset the repair delay, so a node that crashed every few seconds
stayed a voter. A paused leader cost 650 ms or more.

## Who judges

| Option | Verdict |
|---|---|
| Each follower judges its leader | Followers disagree, and a node with a slow link judges every peer slow. |
| The directory judges | It hears of a node once a second, and its own leader may be the slow one. |
| **Each node compares itself with its peers' reports** | Chosen. One verdict travels in the heartbeats, and the transfers of a drain do the rest. |

The reference is the third highest value, not the median. Idle nodes have no sync latency, so beside them five busy nodes on
ordinary disks would all be degraded. The cost is that three slow nodes among one node's peers are all left alone.

The estimator keeps the maxima of ten periods of 400 ms. A mean misses a stop of 100 ms each second, and a quantile of single
samples takes one long stall for a lasting fault. Neither was built.

## Wrong guesses

- Five nodes that stopped in turn were demoted for their network, because a round trip includes both loops. The loops' delays are
  now subtracted. They decay over 10 s, so a pause of all nodes hides a slow one for about half a minute.
- With syncs of 1 to 4 s on every disk, comparing only the syncs in progress flagged each node in turn. Recent ones count too.
- An unanswered heartbeat counted as a round trip, and round trips raise the timeout. Once it was above 0.8 s, it outran the silence, and
  a leader without a quorum never stepped down. One seed in 1,000 found that.
- A node whose link is saturated cannot hand over: its transfers wait in the same queue. An earlier verdict did not help (1.2 s before
  and after; 2.4 s with two such nodes). Followers that replace it once its round trip exceeds the timeout did: at most 0.94 s in 40 runs.
- Under loss, the followers saw that at different times. Two degraded nodes, one with loss, cost over 1 s in 5 of 60 runs. Preferring
  successors with short round trips changed nothing. It helped that followers also act when the leader declares its network slow (2 of 60).
  That declaration came and went with each tick. Held for 1.6 s, it gave at most 0.83 s in 120 runs.
- A healthy leader that reached one healthy and one degraded follower committed at the pace of the latter. It now hands over to a follower
  that has fewer peers down. That order is strict, so the leadership cannot circulate.

A timeout of 300 ms was rejected: one TCP retransmission timeout leaves a gap of just over that between two heartbeats.

## Splits

A node that returned without replicas lowered the mean load, and its peers split: 24 shards became 28. Comparing with the shard's
own voters leaves the count unchanged. A split key must also divide the latest 25 samples, which replaced a backoff that still let
ascending keys split every two minutes.

## Results

Five processes and the generator on four cores of a machine with a load average of 60 to 105 on 32, on tmpfs. One run each.

| `tidemark-chaos run` | Rows/s | Longest write, ms | p99 from 5 s on, times healthy |
|---|---|---|---|
| `degraded-delay` | 5,000 | 840 | 1.32 |
| `degraded-loss` | 5,000; an earlier commit at 3,000 | 688; 569 | 0.82; **1.62** |
| `degraded-stops` | 5,000 | 399 | 1.39 |
| `degraded-disk` | 5,000 | 827 | 1.12 |
| `degraded-link` | 5,000 | 281 | 1.27 |
| `degraded-two` | 3,000 | 418 | 1.31 |
| `leader-kill` | 4,000 | 39 to 49 | |
| `leader-pause`, `leader-partition`, `stalled-disk` | 4,000 | 334 to 395 | |
| `two-nodes` | 4,000 | 60 to 367 | |

`steady` saturated those cores for 2 minutes, at 69,000 rows/s on the shared disk, without an election or a demotion.
