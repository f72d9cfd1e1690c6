# Copysets, and how shards reach them

[Cells](cell-placement.md) have replaced the layout below.

## Problem

9,000 shards on 120 or 1,000 nodes need few peers per node, so that messages batch and three failures
rarely share a shard. The layout must survive growth, the loss of a zone and a change of the
directory's leader without moving much data.

## Layout

Windows on a ring of nodes need no state, but one new node shifts the zone pattern of its neighbours.
That option was only reasoned about. The planner instead edits an explicit list, one member at a time.
In the model of `internal/placement` it gives at most 16 peers at 120 and 1,000 nodes. Under Zipf load
the highest of 120 nodes has 1.04 times the mean bytes and 1.09 times the mean requests.

- With four copysets per node, six nodes get five of the six possible sets, and one node is in all of
  them: 1.20 times the mean. Clusters of up to ten nodes now get one copyset per node: 1.04.
- **Wrong guess: the list need not be stored.** A new leader inferred it from the most common voter sets.
  That is right for a settled cluster, which is all that the test covered. On 120 processes the leader
  changed during a pre-split, took shards in mid-move for copysets, and started about 5,500 moves on an
  idle cluster. With the list stored, and a pre-split's assignment a pure function of it, the same phase
  took 451 moves.
- A new leader also restarted the repair delay, which counted a dead zone as present again. A node that
  is down and in no copyset now stays leaving.
- The slack before a copyset is dissolved grew from 1.25 to 1.6 times the minimum, so that losing one zone
  of three dissolves none. The model then replaces 500 lost replicas with about 580 steps.
- A node with too many bytes gave away hundreds of empty shards, because each lowered the sum of squares
  a little. A moved shard now has at least half the mean shard's load in the dimension that is off.
- On 120 machines under even, saturating load there were 2,680 moves and 18,500 leadership transfers in 12
  minutes. In a large fleet some node is always an outlier, so one delay for the whole cluster filtered
  nothing. The delay is now per node, and small leader imbalances wait four reports. The gain of
  these two changes was not measured at that size. A minute's delay for bytes too made `grow` fail at 1.28
  times the mean, so it applied to request rates alone. [fleet-convergence.md](fleet-convergence.md) has what 900 machines then showed.

## Pre-split

Splitting first and moving afterwards would take about 45,000 replica changes. Moving each group of
adjacent shards while it is one empty shard takes 1,896 for 120 nodes and 3,999 for 1,000, in at most 26
rounds. 120 processes took 8 to 21 s.

## Moves that replace the leader

They delayed writes by up to 528 ms in virtual time. The leader hands over as soon as the joint
configuration is applied, and Raft ignores `MsgTimeoutNow` on a follower that has not applied it yet. The
leader then held its writes until the transfer timed out. The follower now keeps the message until it
has applied the change: 33 ms.
