# Compacting by time

## Problem

At the main job's size and rate, a node wrote 1,177 GB of tables a day for 152 GB of flushes. Tier merges, rewrites for space and erasures each rewrote rows that expired within hours.
The limit is one flush and one erasing merge, about 300 GB; the target was 560, at 1.2 disk requests per cold page.

All figures are from `BenchmarkAgedShard`: the real engine in simulated time on 29% of one shard, multiplied to a node that leads a fifth of its replicas. They are single runs.
The erasure's phase follows the wall clock, and the same code has given results a tenth apart.

## Design

- A **window** is a run with a version at or below the erasure watermark, so no state is stored. An erasure merges the young runs into one. Later erasures revise each window in place, and drop its files once they have expired.
  Windows merge with each other at a fan-in of 4, up to a quarter of the tree.
- Young runs merge at a fan-in of 12. Those that have reached the GC threshold wait for 24, because the next erasure merges them anyway.
- **Scans pay for further merges.** Each table counts the cold scans that also read a newer run. A run is merged with all newer ones once that count, at 24 KiB each, exceeds the bytes.
  This replaces the fixed [limit on runs](cold-reads.md#a-limit-on-runs), and needs no case for windows: with time-ordered keys, few scans cross one, and after edits of old rows most do.
- Rewrites from 10% of garbage wait for a disk that is 70% full. Those from 50% stay, as revisions.
- A revision copies unchanged stretches under 64 KiB, so it leaves at most one hole per 64 KiB. Each hole is paced as a write of 512 KiB, up to the size of its file.

## Result

| GB of table writes a day; requests per older page | Before | After |
|---|---|---|
| 33 hours of retention, followers | 1,101 | 465 to 471 |
| Leaders | 1,479; 1.10 | 836 to 873; 1.19 |
| **The node** | **1,177** | **540 to 551** |
| Leaders, if 10% of the edits are of old messages | 1,625; 1.78 | 1,482; 1.66 |
| 30 days at 1,100 rows/s: followers; leaders | 101; 146 and 1.15 | 42; 101 and 1.20 |
| 1.9 TB, 15 days: followers | 1,654 to 1,852 | 673 |
| 1.9 TB: leaders | About 3,200; 1.2 | 1,815; **1.43** |

A node that leads all its shards has the leaders' figure.

Each change alone, on followers. The rows with * have half the shard.

| Change, in this order | GB a day |
|---|---|
| [Bounded tables](bounded-tables.md) | 1,020 |
| Windows, fan-in 12, no rewrites from 10% * | 711 |
| Twice the fan-in behind the GC threshold * | 526 |
| The same with a fan-in of 8, which adds a level * | 585 |
| Always revise windows, and copy short stretches * | 463 |

| Leaders' policy * | GB a day; requests | With old edits |
|---|---|---|
| Before | 1,609; 1.10 | 1,750; 1.81 |
| Four young runs; a window joins them if a third of its scans read a newer run | 1,098; 1.19 | 1,560; 2.06 |
| Four young runs, never a window | 992; 1.18 | Not run |
| Scans pay 8 KiB per request | 667; 1.30 | 1,448; 1.88 |
| 16 KiB | 811; 1.25 | 1,696; 1.58 |
| 32 KiB | 964; 1.16 | Not run |
| 32 KiB, and a run joins only newer ones with half its size | 973; 1.18 | 1,490; 1.85 |
| The same with a quarter | 974; 1.17 | 1,650; 1.64 |

The last rule, at a third, bounds the writes with random keys, where the next flush undoes what a merge into the oldest run gains.

## Costs

- A follower has 15 runs instead of 6, so just after its promotion an older page takes 2.3 requests instead of 1.5, and 4.2 instead of 2.2 at 1.9 TB. How long its scans take to correct that was not measured.
- Background CPU time did not fall: 1.8 against 2.1 µs per row in one simultaneous pair at full size, within the noise. Erasure still decodes every window that has garbage, and reads the young runs once for each.
- Without expiry, `BenchmarkFullShard` is worse on both counts: 2.53 requests per newest page instead of 2.18, at a write amplification of 7.9 instead of 7.3. The fixed limit has the better schedule when every scan reads every run.
- Random point deletes rewrite 83% of a shard instead of 61%, for fewer holes.
- With an erasure every minute (`BenchmarkMessaging`), compaction takes 10% more CPU time per row, and a scan 4%.

## Wrong guesses

- An estimate from samples decided whether garbage was too scattered to revise. It took the deletes at the ends of channels for scattered, and cost 65 GB a day. The writer sees the real distances.
- Witnesses seemed cheap. They made compaction 70% dearer in `BenchmarkMessaging`. Letting them skip blocks left 40%; the rest came from many tiny windows, so a tree of up to two tables' size now merges everything from 10% of garbage.
  A larger tree with a deadline of minutes probably still pays part of that.
- Waits were counted per table, and all but the highest count were taken as avoidable. Each window has its own necessary waits, so that count would merge windows for nothing.

## Large nodes

- **Checkpoints.** Nearly every replica pins the log's oldest segment. Each now checkpoints after its own 70 to 95% of the log's limit. With 80 shards, at most 10 do so in 10 s, against 78. That makes about a fifth more of those checkpoints.
- **Index chunks** have 8 KiB instead of 32. With a ninth of the usual cache, an older page reads 32 KB instead of 56, in the same 2.5 requests.
- **The search for shadowed samples** skips the tables at or below the watermark, and reads each filter once. After a start at 1.9 TB it reads 5 to 15 GB instead of 45, in this model, whose small files overstate it.
  At 220 GB and full size it rose from 0.5 to 1.2 GB, because more of a shard is young. The manifest [now has its results](cloned-nodes.md#what-they-showed).

## Interactions

| With | Test, or why there is none |
|---|---|
| Erasure, purges, cutoffs | The deadline does not depend on the policy, and `BenchmarkAgedShard` checks the watermark at each step. `TestRowsThatExpireAreMergedAtMostTwice`, `TestRepeatedRevisionsKeepExactlyTheRows` |
| Holds, loads, undo | A stopped watermark leaves all new runs young, and those form tiers. `TestTieringBoundsTablesAndWriteAmplification` |
| No expiry | `TestRunsStayFewWithoutExpiry` |
| Splits, merges, moves, restores | A split keeps the runs. A snapshot is one run, and so one large window: it is revised until it has expired. |
| Full disks | `TestIdleShardFreesSpaceWithinAMinuteAfterTheHistory`, `TestRoomyDiskLeavesAQuarterOfGarbageToTheErasure`, `TestMergeOfTablesThatDidNotFitIsNotRepeatedInEachSweep` |
| Cross-shard writes, seals, feeds, backups, recovery, old disks, roles, mixed releases | None: the policy only chooses the inputs of the rewrites in [bounded tables](bounded-tables.md#interactions), and stores nothing. The simulation's seeds use fan-ins of 2, 4 and 12. |

## Next

Snapshots that send files can send each table with `ownsAllKeys` unchanged, with its `continues_run` and GC threshold, which also keeps the windows. At most two tables of a run fail that after a split, and one more during a merge.
A revision's holes and a table's number in its footer need care. For shards of 5 GiB, `FreesSpace` and each commit still visit every table's samples.
