# Shards of 5 GiB

## Problem

Each active shard costs a log entry in every batch, and a visit of cold memory on five nodes. At the main job's rate, 8 shards per node gave 1.2 to 1.6 times the rows per core of 75.
Shards stayed at 1 GiB because a rewrite needed the space of a whole shard, and a move ran at 130 MB/s. [Bounded tables](bounded-tables.md) and [file snapshots](file-snapshots.md) removed both reasons.

## What assumed small shards

A shard is between half and all of its split size, so a limit of 7 GiB gives a mean of 5.

| Assumption | Now |
|---|---|
| One limit suits all disks | It is 1/32 of the mean disk, from 1.5 to 7 GiB. The smallest disk would let one new node split the whole cluster, and each node's own would let one merge what another splits. |
| Nodes agree on the limit | The new one waits for cluster version 7, which also bounds the tables. |
| Few shards are ever due to merge at once | After an upgrade, all are. Each merge of over 16 MiB waits for a random time, so that a node starts 2 MiB/s. A token bucket would start every node's first merge at the finalization. Slow copies would keep shards from moving, and fail at any stall. |
| The merge of a purged bound may copy a quarter of the limit | It stays at 384 MiB, because an erasure waits for it. |
| A receiver with space for one shard has it for all eight of a repair | The planner sums the moves to each node. |
| The leader can send all snapshots | Followers send them. |
| The log outlasts a snapshot | It already does: it may grow by the size of the node's tables meanwhile. |
| Timeouts | None covers a whole shard. Snapshots, merges, digests and backups' bases time each chunk, page or part. |
| Balance on a small cluster | Unchanged: a shard still splits above an eighth of a node's bytes, and by load. |

## Question for separate machines

How long do a move, a split, a merge, an erasure and a promotion take with 5 GiB of real rows, and what do they cost the foreground p99? Five such replicas do not fit beside other work on one machine.
