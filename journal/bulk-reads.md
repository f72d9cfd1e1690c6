# Export, count and verify at any size

## Problem

Each was one stream. Extrapolated to 9 TB, an export took 41 hours and a count 12. `count` and `verify` failed once their timestamp had left `--history`.

## Decisions

| Command | Chosen | Rejected |
|---|---|---|
| `export` | One file per part, each a whole export of its span. Resuming and importing need no new format. | One sorted file from parallel readers: a later shard's 1.5 GiB must wait in memory or in a second copy. One unsorted file: `--resume` and the parallel import rely on the order. |
| `count` | About one shard per node at a time. The command takes a hold after 2 s. | A hold for every count: two writes to the directory for a call of milliseconds. |
| `verify` | A new timestamp when the old one has left the history. Only a shard's replicas need a common one. | A hold, which would delay erasure in the whole cluster. |

`verify` has no rate flag. It reads one page of 16 MiB per replica at a time, on about one replica per node.

## Measurements

Four million rows of 112 bytes in eight shards on five local nodes, with files in memory, on a busy machine. Three alternating runs each, in seconds.

| | Before | After |
|---|---|---|
| `export`, with rows appended to the buffer instead of marshalled by reflection | 5.4 to 6.0 | 1.8 to 1.9 |
| `export --parts 8` | | 0.45 to 0.48 |
| `count` | 0.48 to 0.53 | 0.14 to 0.16 |

`--rate 10MiB` exported 53 MiB in 5.3 s. A count that was slowed to 27 s finished with `--history 8s`, and left no hold. No automated test covers that hold.

**Wrong guess: a page ends with its shard.** The first parallel count gained nothing, because its first page, which fixes the timestamp, counted across all shards. That page now has a limit of one row.
