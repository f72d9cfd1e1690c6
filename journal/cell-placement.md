# Cells: two prompt peers, and many receivers of a repair

## Problem

With [four arbitrary copysets per node](copyset-placement.md), placement had three faults on 120 machines.

- A node led shards in all four, so it exchanged packets with eight peers in every cycle. By calculation that is a fifth of its CPU time; two peers would do.
- A lost node's replicas went to four nodes, which were then 25% over the mean. Each balancing move copied four or five replicas, so one lost replica
  cost 1.7 to 2.5 copies. With a replacement machine, that machine alone received them all.
- Degradations up to 150 s apart counted as one fault. Three nodes that were slow for a fifth of the time were replaced, which started 1,116 moves.

Two prompt peers want a node's shards on the same few nodes, and a fast repair wants the opposite.

## Options

| Layout | Prompt peers | A lost node | Verdict |
|---|---|---|---|
| Three neighbors on a ring, and two free voters | 2 | 60% of its replicas must go to four neighbors, or their shards lose the benefit. Only the middle node can lead. | Reasoned about only |
| Four neighbors and one free voter | 2 | 80% of its replicas have two possible receivers. | Reasoned about only |
| Five of the six nodes of two linked cells | 2 | The sixth node takes the replica. That completes the other cell, so the shard keeps the benefit. | Built |

Any member of the whole cell can lead, and any replica can move alone. The links form a random graph of degree four. A new cell divides two links, so the graph stays connected.
A link that loses a node gets a guest at once. Without one, the lost node's two cell mates would be the only receivers of 40% of its replicas.

## Results

All are from the model in `internal/placement`, with sizes of 0.5 to 1.5 GiB and Zipf request rates.

| Case | Before | Now |
|---|---|---|
| Peers of a node, of 120 | 16 | 14 |
| Requests whose leader has its whole cell among the voters, on 20 and 120 nodes | | 91 to 94% |
| Receivers of a repair, on 20, 31 and 120 nodes | 4 | 15, 22, 29 |
| Copies per lost replica, including the balancing afterwards | 2.5 on 120 nodes | 1.00, 1.07, 1.11 |
| With a replacement machine: receivers; copies beyond those that fill it | 1; 0 | 13 to 14; 1.14 to 1.29 |
| Copies per replica that 1, 3, 15 and 60 new nodes hold, beside 60 | | 2.7, 1.5, 1.5, 1.3 |
| Fullest node with zones of 30/20/10, 40/10/10 and 30/25/5; the zone limit forces 1.2, 1.8 and 2.4 | 1.24, 1.83, 2.43 at twice the size | 1.24, 1.82, 2.41 |

## Costs

- A pre-split moves one group per node at least: 2,321 steps on 120 nodes instead of 1,896, and 4,994 on 1,000 instead of 3,999.
- More sets of three nodes share a shard, by calculation: about 1,500 of the 280,840 on 120 nodes, against 960.
- A lost node's cell mates lead nearly half of its shards, so they send nearly half of the snapshots unless followers send too.
- A very hot shard needs several moves to leave its nodes. With hot channels on 900 nodes, balancing copied about as many replicas as before (3,000) in the first minutes,
  but about three times as many in the next minute. The test now counts copies instead of moves.
- An upgraded cluster moves each shard to the nearest new copyset once.

## What failed

- **Wrong guess: a search among near copysets needs no larger margin in a large fleet.** Without it, 900 nodes started 3,945 moves instead of 2,581.
- Choosing the best gain per copy among moves of any size converged sooner with hot channels, but copied slightly more in each growth.
- A bonus in load for a leader within the cell left one of 20 nodes at 1.33 times the mean, because it blocked the hot shards. The rule is now asymmetric:
  a cell takes a leadership while its node stays within 6% of the mean, and gives one away only above 10%.
- A repair that took any receiver with budget pushed nodes over the threshold: up to 1.32 copies. One that waited for the least loaded used only 5 receivers when
  a replacement machine was present. It now takes any receiver that stays within the threshold.
- Guests that were chosen while a zone had two nodes stayed when it grew, which left those at 2.97 times the mean. Guests now rotate within their zone.

## Brief slowness and backlogs

Healthy time between two degradations now shortens a node's fault period by as much, so only a node that is degraded for over half of the time is replaced.
A deviation in request rate must last a minute unless the node's links have changed, because the backlog after an outage had started about 250 moves.
