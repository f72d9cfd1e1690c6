# A restore that builds each table once

## Problem

A restore into a new cluster logged its rows. Each passed through five logs and five write buffers, and five nodes sorted, compressed and merged it.
The rows were loaded versions, so the first erasure after the restore rewrote all of them again. The target is 9 TB on 120 machines in 20 minutes: 62.5 MB of rows per second and node.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The leader installs the tables, and its followers take snapshots | The entry commits while one disk has its rows. If that fails, no voter can apply its log. |
| Entries carry finished blocks | No new failure, but every byte is written twice, and a half-written table must be part of a checkpoint. |
| Each replica reads the repository | Five times the downloads and the CPU time. The repository is the tighter limit. |
| Replicas add tables to their trees outside the log | A merge mixes them with logged rows before the entry that confirms them, and a snapshot removes them silently. |
| An adoption that is idempotent, without a checkpoint of its own | After a merge of runs, a replay cannot tell whether the tree has the table. |
| An adoption as a change of the descriptor | That flag also means a configuration change to Raft, polls and recoveries, and permits one at a time. |
| **Every replica stages the file, and an entry then names it** | Chosen |

## Design

1. A node with a replica of the shard turns a part's rows into tables. Any voter will do, so a cell's primary does not build for three nodes.
2. It sends each table as [a snapshot would](file-snapshots.md#design). Every replica syncs the file, and an empty marker that keeps it across a restart.
3. One entry names the table, its span and the generation of those replicas. The state alone decides whether it succeeds: the generation is unchanged, and the span has no rows yet.
4. The entry is applied alone, and writes a checkpoint, so it is never replayed. The table joins the tree's only run.
5. A sweep removes a staged table once no later entry can adopt it.

- **A replica that lacks the table is corrupt,** and takes a snapshot. That needs an old disk or a lost file.
- **The log stays** for held history, which keeps its commit timestamps and tombstones, for parts under a page, and while a replica is absent or moving. After two failed tables a request also uses it, so a restore needs only a quorum.
  Both ways mark their spans in one list, so no row is stored twice.
- **Rows are stored at their origins,** as a compaction would store loaded versions once the shard has opened. Nothing can read the shard below that timestamp. So no commit timestamp is needed before the entry, and nothing is rewritten later.
- **Erasure:** a table has only rows that the ledger's purges leave. For later purges, it has the watermark of its tree, which cannot rise while the shard is closed. A node accepts a table only while its own replica is closed.

`TestEveryReplicaAdoptsAStagedTableOnce` explores a move, logged rows, a repeated entry, checkpoints, snapshots, crashes, sweeps and a lost file, in 417,594 states. It uses the real `MayAdoptTable`. Seven broken variants fail,
among them a sweep that takes "not closed" for "finished": after a restart, a replica's checkpoint may precede the restore.

## Results

[`restore.py`](../experiments/large-shards/README.md) restored one backup of 2.87 GB of rows into eight nodes on a quiet virtual machine with 32 cores. The repository was in memory. The releases alternated.
The time is that of the whole command, of which about 3 s close, split and open the shards.

| Nodes' files | Release | MB/s per node | CPU s per GB, over all nodes | GB written per GB |
|---|---|---|---|---|
| In memory | 0.13.0 | 39, 47, 46 | 54, 41, 44 | |
| | Tables | 60, 57, 71 | 14.0, 14.4, 13.3 | |
| On one disk, one run | 0.13.0 | 16 | 41 | 5.8 |
| | Tables | 44 | 18 | 3.5 |

Five copies of the tables are 2.7 GB per GB. The figures of 0.13.0 lack the flushes and merges that followed the command.

**Balancing wrote the rest.** The shards that got their first tables were far above the mean, so they split and moved, and meanwhile took the log. Closed shards now split only above `--split-size`, and move only for a repair.
With 0.54 GB on a busy machine, one run each, that alone lowered 3.7 GB written per GB to 2.8, and 18.9 CPU s to 14.9.

**The target of 20 minutes was not measured at its size,** for lack of a repository that serves 4 GB/s. At 62.5 MB/s, a node needs 0.9 of its four cores instead of 2.7, writes 170 MB/s, and sends and receives 135 MB/s.
That is the whole link of the test machines, 141 MiB/s, before the 33 MB/s from the repository. So the network now stands in the way on them; the log needed as much.

On seven processes, restores of 0.6 GB had the rows of 0.13.0's restore, equal replicas and no staged table left after each of these faults, which hit while tables were staged: two kills of one node, of two nodes,
of all nodes and the command, a pause of 12 s, and a node that stayed down. No replica became corrupt.

## Interactions

| With | Test, or why there is none |
|---|---|
| Crashes, power failures, absent nodes | `TestRestoreOfTablesSurvivesFaults`, which also requires that no replica becomes corrupt. `TestAdoptionOfAStagedTableIsAtomic` crashes at each file operation. Without the markers, 10 of the 16 simulations with crashes fail. |
| Splits, moves, old disks | The same test and the model. Three of its eight old disks lack a table, and take snapshots. |
| Merges | A merging shard refuses every command of a restore. `TestBackupSeeds` runs merges and all other faults, and requires adopted tables. |
| Purges before the restore, undo, seals | The same reader filters the rows. `TestBackupSeeds` searches every file for the values that a restore must leave out. |
| Later purges, erasure | `TestStagedTableOfAnAbsentNodeDoesNotOutlastAnErasure` |
| Holds | Held spans have their own shards, which refuse tables. |
| Cross-shard writes, cutoffs, loads, feeds | None: a closed shard refuses them, and its history starts when it opens. Imports and live restores keep their path. |
| Backups | After a take-over, `TestBackupSeeds` compares the next base with the model. |
| Recovery | The successor repeats the restore, and skips the spans that its logs have. |
| The command ends | None: the directory's leader drives the restore. |
| Full disks | A full node refuses a table, and the rows go to the log. An adoption without space waits, as a split does: `TestAdoptionWaitsForSpace`. |
| Mixed releases | The gate `RestoredTables` |
| Roles | None: only peers take part. |
