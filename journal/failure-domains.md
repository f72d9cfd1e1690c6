# Regions, zones and machines

## Problem

A node uses at most eight cores and one disk, so a large machine needs several. Placement knew one flat zone label: with two nodes on each of
six machines, 31 of 60 shards had two voters on one machine, and that machine's clock voted twice. In a cluster of three regions, two thirds of
the leaders ran far from the clients, which doubled their latency.

## Decisions

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Where the machine is stored | A last label `machine=NAME` in the zone string | A field of its own: five messages and a stored record would change. "The last label is the machine": the nodes of `eu-west/a` would become one clock. |
| The limit of a level | A minority of the enclosing level's, at least one, and one for a machine. It rises until the members contain a copyset. | One at every level: among five flat zones, the smallest would hold every shard, and existing clusters would move. |
| Finding a valid copyset | Greedy. Nested limits form a laminar matroid, so that is exact, a useful guest always exists, and a move has valid intermediate steps. | A search |
| Machines without labels | An equal boot ID separates a new node from its cell mates, and ranks the targets of pre-splits, repairs and balancing. It is never stored. | Treating it as a label: containers of one host would lose their clock majority, and a reboot would move data. |
| Local clusters | A node with a loopback address reports no boot ID. | A flag |
| Leader zones | A node outside them offers no leader capacity while a peer inside can take leaderships. The controller then sheds its shards as it does for a drain. | A restriction in the heartbeat, which also changes elections. Zero capacity at all times, which stops balancing while the region is lost. |

## Placement in the planner's model

`go test ./internal/placement -v -run 'EachLevel|BootID'`. Nodes join one at a time, and those of a machine consecutively, which is the worst order.

| Machines × nodes | Shards | Two voters on a machine: no hint | Boot ID | Labels |
|---|---|---|---|---|
| 6 × 2 | 121 | 121 | 1, the directory | 0 |
| 24 × 4 | 961 | 961 | 0 | 0 |

Labels cost guests: over nine shapes, a node had up to 20 peers instead of 14, and the fullest one up to 1.14 times the mean replica count.

## Interactions

| With | Test, or why there is none |
|---|---|
| Moves, repairs, splits | `TestMachineLabelsRepairAnExistingCluster`, `TestIrregularLabelsConverge`, `TestChangedBootIDsMoveNothing` |
| Clocks, and so retention | `TestNodesOfOneMachineCountAsOneClock` |
| Elections, a lost region | `TestLeadershipsFollowTheLeaderZones`. Elections ignore the setting, and a transfer follows. |
| Mixed releases | `TestLeaderZonesNeedTheirClusterVersion`. An earlier planner takes each path as one flat zone. |
| Roles, delayed calls | The setting needs `admin` and a fence: `TestEveryChangingMethodHasAFence` |
| Backups and restores | A backup omits the setting, because the new cluster may have other zones. |
| Merges, cross-shard writes, purges, erasure, holds, seals, loads, feeds, recovery, old and full disks | They see only ordinary moves and transfers. |

## Open

- A level has one limit. If one region has a single machine, machines in the others may also get two voters.
- Placement ignores the leader zones. With over three regions, some shards have no voter in them.
- If one labelled machine holds a quorum, its nodes [need another machine's clock](bugs/machine-labels-weaken-clocks.md) after a restart.
- An overloaded leading region gets no relief from the others.
- The systemd template passes `systemd-analyze verify`, but has not run under systemd.

## Three regions

The question for separate machines: with the leaders in the clients' region, does the loss of a region fail a read, a put or a purge?

Nine four-core virtual machines in three sites 20 ms apart, 36 shards, and `messaging` at 30,000 rows/s from the leading site. Each row is one run.

| Leaders | Write p50, p99 | Read p50, p99 |
|---|---|---|
| Anywhere | 52, 135 ms | 46, 114 ms |
| `leader-zones` | 36, 75 ms | 31, 64 ms |

| Faults within 62 s | Cutoff timeout | Failed reads and writes | Failed purges | Longest write | Violations |
|---|---|---|---|---|---|
| The leading region's nodes cut off for 10 s, and later another region for 8 s | 250 ms | 0 of 1.89 million | 1 of 1,847 | 995 ms | 0 |
| The leading region's nodes cut off for 10 s, and later their power lost | 1 s | 0 of 1.89 million | 0 of 1,847 | 1,012 ms | 0 |

All leaderships had returned by the end of the first run. Their return raised the write p99 to as much as 383 ms in single seconds.
The medians are 11 to 16 ms above one round trip, which was not examined.
