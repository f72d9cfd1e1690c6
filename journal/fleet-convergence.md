# Why 900 machines never settled

## Problem

Without a fault, the directory of 900 one-core servers changed its leader five times and started about 7,800 moves,
and nodes declared a peer down six times per second. No machines were available for another run, so the evidence is
that run's logs and counters, and every fix was measured in a model or in virtual time only.

## What the counters showed

| Observation, mostly over 255 s of load | Reading |
|---|---|
| Servers had 41 to 58 replicas under load, and 45 to 55 later | The pre-split was not the cause. In the model it leaves every node within 10% of the mean. |
| One new leader started 1,236 moves in its first 12 s, and another 1,324 in 17 s | Leader changes start moves. |
| A node held 83 MB, and the 1st and 99th percentiles 42 and 102 MB | At that size, flushes and purges move a node's bytes by more than the threshold of 10%. |
| Nodes sent 64,000 reports, of which 14,000 failed; the leaders served 94,000 | Reports waited longer than their 3 s timeout. |
| Five data nodes were the subject of 43% of the "peer is down" events, and the directory's leaders of 14% | Each stall is reported by 16 or more peers, so there were about 0.4 stalls per second in the fleet. |
| The host took 32 to 51% of those five machines' time, against a median of 24% | Those stalls were real. The failure detector is unchanged. |

**Wrong guess: false "peer is down" events reshuffle copysets.** The planner does not use the failure detector, only the
reports. A node that misses reports ends the moves toward it, and changes no copyset before the repair delay.

## Moves

`internal/placement/fleet_test.go` drives the planner at 900 nodes and 9,000 shards. Rates have a sampling error, sizes
follow a sawtooth of 20%, one node is silent in each round, and a new leader gets the usages within 12 s. The hot channels
are those of the `messaging` profile. One has 90% of a node's mean replica load and cannot be split.

The old planner started 846 to 940 moves after each leader change of an evenly loaded fleet. There were two causes.

1. **A shard without a usage counted as empty.** A node's first report to a new leader has only the usages that changed;
   the rest follow in the second. The planner waited only for the first. Such a shard now counts as the mean shard, for
   the budget of a repair too, and its nodes are not balanced.
2. **Noise beat the margin.** A hot channel's nodes are outliers for ever, and the best of 720 copysets always looks better
   by more than 3%. The margin now grows with the square root of the copyset count above 100, to 8% at 900 nodes.

| Moves per minute, with hot channels | First minute | Minutes 11 to 20 | A new leader every minute |
|---|---|---|---|
| Before | 1,869 | 387 to 446 | 2,363 to 2,651 |
| Now | 184 | 0 to 5 | 0 to 1 |
| Now, but unknown usages count as zero | 208 | 0 to 3 | 90 to 194 |
| Now, but a margin of 3% | 183 | 30 to 59 | 42 to 62 |
| Now, but the old delay of 5 s | 185 | 0 to 1 | 0 to 5 |
| Now, but moves are not paced | 462 | 0 to 2 | 0 to 1 |
| Now, but a search that finds nothing is repeated | 184 | 0 to 1 | 0 |

- I expected the longer delay to matter most. At 900 nodes it gains nothing beside the margin. At 120 nodes, where the
  margin is unchanged, it lowers the moves until convergence from 170 to 97; the old planner made 586.
- Postponing a node after a search that found nothing saves no moves. It saves the searches, and keeps the nodes that
  cannot be helped from using all of a plan's.
- A margin of 8% at every size left 30 nodes at 1.22 times the mean load instead of 1.16.
- A moving average of the usages was not built: a new leader has none, and halves of a split would be compared with older shards.
- Members of a new copyset keep the delay of 5 s for a minute, because `grow` must balance within seconds.

## The directory's leader

| Work at 900 nodes, on a fast core | Before | After |
|---|---|---|
| Plan without a search | 14 ms | 7 ms |
| Plan with the most searches | 126 ms | 19 ms |
| Longest wait for a feed after a leader change, with cycles 10 to 50 ms late (virtual time) | 4.3 s | 1.3 s |
| Until every node has every leader, likewise | 21.7 s | 7.3 s |

- Plans run off the loop, but on one core they compete with it, up to four times per second. The process got a fifth of its
  core, so one such plan would take about the failure detector's 500 ms. That is the likely cause of the leader changes;
  the run has no profile to prove it. Searches are now limited by the copysets that they visit, and nodes are found by index.
- Feeds were paced in bursts of 10 ms, and a timer that ran late lost the budget for its delay. Unused budget now remains for 40 ms.
- No callback on the loop was long: loading the records takes 19 ms, a tick 3 ms, and one cycle's feeds 9 ms.
- The leader carried a full share of data leaderships, 10 to 18. From 250 nodes it now gives them away. The gain was not measured.
- A new leader still sends every node all 9,000 leaders again. Skipping the known ones would lose the hints of the old
  leader's last second.

## The writes of 19.7 s and 10.7 s

Not explained. Each occurred on one generator, and the reads of that generator waited as long. At those times none of the other
generators with working tunnels had a write above 6 s. That fits a bad link from one machine, and also one shard that only
that generator uses.
