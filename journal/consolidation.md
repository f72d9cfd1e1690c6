# Large shards for an upgraded cluster

## Problem

Most of the CPU gain of this release comes from [8 shards per node instead of 75](results-of-large-shards.md). A cluster that followed the manual of 0.13.0 has 9,000 pre-split shards, and kept them all:
a bound from a command never merged. Without a pre-split, it would have stopped at twice a new cluster's count, because a merge by size leaves a factor of two to a split, in bytes and in load.

## Options

The first three rows are from a throwaway model of random merges of neighbors, without load or placement. The last is from `TestUpgradedFleetConvergesToLargeShards`, which runs the real planner.
All have 120 nodes, 9,000 shards of 0.55 GiB on average, and a split size of 7 GiB. A new cluster with that data has 8.3 shards per node.

| Rule | Shards per node | Copied, as a share of the data | Verdict |
|---|---|---|---|
| Today's margin of two, for pre-split bounds too | 17.5 | 1.03 | Too many |
| Merge up to 3/4 of the split size, sources up to 1/4 | 14.0 | 1.14 | Groups begin everywhere, and are soon too large to be sources. |
| The same with sources of any size | 10.9 | 1.62 | For all bounds, it would oscillate with a daily cycle of 33%. |
| **The directory's planner forms groups of legacy shards** | 9.4 | 0.86, and 0.05 in balancing moves | Chosen |

Adopting the source's tables instead of logging its rows would copy nothing where both shards have the same nodes. It needs [a current replica of the source beside each of the target](merges.md#moving-the-data), and was not built.

## Design

- **A bound is *legacy* if its shard has logged the raise to cluster version 7.** Only those merge without the margin. A split makes a bound that is not legacy, so each is removed at most once, and nothing can oscillate.
- **The planner sees all sizes,** so it can choose groups: up to 3/4 of the split size, an eighth of a node's share of the bytes, and half of a hot shard's requests. Only a group's first shard is a target, so a row is copied once.
  The plan has no state. The largest targets go first, so a group that has begun is finished before changing sizes can regroup it.
- **A node stores one copy at a time,** at 8 MiB/s of records. The random delays of merges by size bound only what a leader starts, and a cell's primary leads for three nodes.
- It stops at 8 shards per node, during a repair or a pre-split, and for degraded or nearly full nodes. An empty pre-split shard stays, because it waits for its data and costs nothing.
- The orders for one source back off from 3 s to an hour. After eight, its group goes on without it.

**A wrong guess:** groups of 0.8 of the split size gave 8.8 shards per node, but with a daily cycle of ±10%, 3% of them grew past it and would have split again.

## Results

| Model of 120 nodes, with Zipf load and a daily cycle | Shards per node; a new cluster | Time | Copied; moved | Splits | Highest node over the mean: bytes; requests |
|---|---|---|---|---|---|
| 222 GB per node | 9.4; 8.3 | 28 h | 0.86; 0.05 | 0 | 1.09; 1.10 |
| 400 GB per node | 17.2; 15 | 36 h | 0.72; 0.02 | 0 | 1.06; 1.10 |

The model assumes that 8 MiB/s of records are 4 MiB/s of tables, and that no merge is cancelled.

[`upgrade.py`](../experiments/large-shards/README.md) ran once on seven processes that shared four cores of a busy machine. Release 0.13.0 wrote 4.6 million rows into 525 pre-split shards, so the limit of an eighth of a node's share decided the groups.
The load was 1,000 rows/s. Each figure is the median of periods of 30 s.

| | Shards per node | Write; read p99 in ms (range of the write's) | CPU s per period |
|---|---|---|---|
| Before the finalization, 3 periods | 75 | 12; 5.0 (8 to 22) | 19.9 |
| During the 461 merges, which took 15.5 minutes | | 16; 5.7 (7 to 28, and once 104) | 19.9 |
| Afterwards, 5 periods | 9.1 | 11; 4.8 (10 to 23) | 15.4 |

No shard split, no merge was given up, and `verify` passed. The merges logged 512 MB of records, and balancing moved 15 MB. Other work filled the machine's disk in one period, whose writes were refused; the merges went on after it.
With such small shards, the reports and plans limit a cell to one merge in 2 s.

[On 21 machines](snapshot-pacing.md#on-21-machines) at the main job's rate, with shards of 70 MB, the write and read p99 rose from 28 and 17 ms to 32 and 21. About two merges ran at a time, of four that would fit,
and 25 finished in two minutes. That is 0.8 MB/s of records per node, or 0.4 MB/s of tables if rows compress by half, which is also the model's mean. One merge was given up, when a node was killed. That run was too short to converge.

A consolidation does not pause for a burst, and a merging shard keeps its leader until its copy ends. That was not measured.

## Interactions

A consolidation only offers merges. [Their rules and tests](merges.md) cover cross-shard writes, purges and cutoffs, erasure, seals, loads and undo, feeds, backups, recovery and old disks.

| With | Test, or why there is none |
|---|---|
| Splits | The model counts the shards that pass the split size. `TestConsolidationMakesNoHotShard`. The target's leader checks the sizes again. |
| Merges by size | They leave legacy shards of over 16 MiB to the planner, while the cluster has over 8 shards per node. |
| Moves, repairs, full disks | `TestConsolidationLeavesOtherShardsAlone`; the model balances meanwhile. |
| Crashes, also of the directory's leader | `TestUpgradedClusterConsolidatesAcrossCrashes`. A new leader plans from the reports, and has lost only the delays. |
| Holds, load jobs, retention policies | The merge refuses different ones, and the back-off then ends the group at that bound. |
| New clusters, restores, unused pre-splits | `TestConsolidationKeepsNewAndEmptyPreSplitShards` |
| Mixed releases | No bound is legacy before the finalization. |
| Roles | None: only peers take part. |
