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
| A restore's shards of 384 MiB are a good start | Its bounds stay, so 9 TB would keep 18,000 shards. They now have up to 8 GiB of rows, and take turns, so that every node has work. |
| The leader can send all snapshots | Followers send them. |
| The log outlasts a snapshot | It already does: it may grow by the size of the node's tables meanwhile. |
| Timeouts | None covers a whole shard. Snapshots, merges, digests and backups' bases time each chunk, page or part. |
| Balance on a small cluster | Unchanged: a shard still splits above an eighth of a node's bytes, and by load. |

## On 5 GiB of real rows

The question for separate machines was how long each operation takes, and what it costs the foreground. Five such replicas did not fit beside other work on one machine.
[`experiments/large-shards`](../experiments/large-shards/README.md) ran once on six four-core machines with one shard of 5.1 GiB in about 90 tables, at 10,000 rows/s. A plain TCP stream between two machines reached 141 MiB/s.
Without an operation, the p99 of writes and reads was 19 and 15 ms, or 25 and 21, and once 99 and 96: these hosts are noisy.

| Operation | Time | Write; read p99, ms | Notes |
|---|---|---|---|
| Move, under load | 30 s; a second took about 60 | 19; 13 in its first 12 s | The link's limit, and then the first pacer's. Without load, 75 s. |
| Split | 2.8 s | 36; 30 | The longest write took 142 ms. |
| Merge of a quarter, 2.3 GB of records | 121 s | 35; 28 in its first 30 s | 180 CPU s. One chunk is in flight at a time, so the log's latency limits it to 19 MB/s. |
| 100,000 overlapping range deletes | | 52; 52 afterwards | The median read took 17 ms, against 7 to 42 before. The limit is tenfold. |
| The leader is killed with those in its write buffer of 170 MB, at 100,000 rows/s | The longest write took 195 ms | | No call failed. The limit is 10 s. |
| Erasure of ten tenants, and of the rows that those deletes hid in every channel | 142 s, within a deadline of 3 min | 64; 60 in its first minute | Each replica wrote twice its size, at about 60 MB/s. The default deadline needs no such rate. |

No run had a wrong answer or a failed call. In a separate upgrade from 0.13.0, four idle shards of about 60 MiB became one within a minute of the finalization. After a few seconds of load they did not merge within three minutes, presumably because a peak rate takes that long to decay.
An upgraded cluster now has [a rule of its own](consolidation.md), and a restore [ships tables](restored-tables.md).

## The three limits on a shard of 3 GB

`tidemark-chaos run large-shard` writes 3 million rows of 1 KiB into one shard, and hides all but 3,000 with 100,000 range deletes. It ran twice on a quiet machine with 32 cores: on its disk, and in memory.

| Limit | Result |
|---|---|
| No half of a delete in a checkpoint | Held. Two followers crashed twice within checkpoints or compactions during the first 50,000 deletes. The replicas' digests were equal, and the row counts those of the model. |
| A promotion with 50,000 unapplied deletes, here with 250 MiB of puts, in 10 s | 1.7 and 2.0 s. The scenario's own limit is 2 s. |
| A first read at most ten times slower | **Missed at the shard's far end:** 22 and 13 ms just after the promotion, or 17 and 8.5 times a plain read. At its start, 1 ms. |

The miss is [an open bug](bugs/large-span-outruns-index.md): a promotion waits for 16 steps of indexing per tombstone, and here each hides 30 rows. With values of 256 bytes on a busy machine, the far end took 14 ms after the promotion,
1.4 ms three seconds later, and 22 ms after a restart of all nodes, against 0.6 ms. So the scenario fails, and keeps its limit.

## What remains

- A merge logs its rows. Both shards usually share a cell, so each replica could adopt its own copy of the source's tables, once all have applied the freeze. That would cost nothing.
- A start that suspects a table reads its whole shard before it serves, which now takes five times as long.
- The scheduler subtracts the whole input of running compactions from the free space. On a nearly full disk, one large erasure therefore delays the other rewrites.

## Interactions

The size changes no protocol, so each row says what grows with it.

| With | Test, or why there is none |
|---|---|
| Splits | They share tables, and flush only the write buffer: 2.8 s above. `TestSplitSizeFollowsTheClusterVersionAndTheDisks` |
| Merges | `TestMergesOfAnUpgradedNodeStartAtTheMeanRate`, and [the consolidation's tests](consolidation.md#interactions). A merge pauses garbage collection in both shards for its minutes, against a deadline of a day. |
| Moves, repairs, old disks | [File snapshots](file-snapshots.md#interactions). `TestConcurrentRepairsFitTheirReceiverTogether` |
| Cross-shard writes | None: fewer writes cross shards. |
| Purges, cutoffs, promotions | The scenario `large-shard`. The limits on tombstones and stored results are per shard and per node as before. |
| Erasure | It revises or rewrites one [bounded table](bounded-tables.md) at a time: 142 s above. A purged bound copies at most 384 MiB, which the first test asserts. |
| Holds, seals | None: a hold splits at its own bounds, so it keeps no more history than before. |
| Loads, undo, feeds | None: they work in pages. |
| Backups, restores | A base publishes its progress every 256 MiB. `TestLastKeysOfALargeShardGetABaseWhileTheDirectoryLeaderChanges`, and [restored tables](restored-tables.md#interactions). |
| Recovery | None: it compares logs, not tables. A lost shard loses five times as many keys. |
| Full disks | The split size is at most 1/32 of the mean disk, and a rewrite needs the space of a few tables. |
| Roles | None |
| Mixed releases | The limit stays at 1.5 GiB until cluster version 7: the first test. |
