# Change files

## Problem

Losing the cluster may lose 30 s. An unavailable shard, even the directory, may delay only its own keys, and 9,000 shards must not each write a file every few seconds.

## Choice

Every 8 s, each node reads the changes of the shards that it leads, with [the feed's reader](watch.md), and uploads one file. The rounds of all nodes start together, and a span can
miss two. In a `perf` profile at the fleet's rate, reading and compressing took 1.2% of the nodes' time.

A new leader must know where to continue. Starting too early only repeats changes, and coverage is computed from the files, so this knowledge need not be durable.

| Option | Outcome |
|---|---|
| Log the progress in each shard | Not built: an entry for each shard and round, a stored field, and rules for splits, merges and recoveries |
| The directory's leader publishes it | Not built: an election would stop a span's backups while the directory is unavailable. |
| Read the repository after each election | It loads the catalog of all spans, too often. |
| The leader tells its followers after each upload, and a node without recent news reads the repository | Chosen |

The catalog has one run for a span that is in consecutive files of a stream, and a stream's times never decrease. Three rules keep both few:

- A file's time is 40 s before its round, so a shard that the node starts to lead fits into the same stream. A span that is further behind catches up in a second stream.
- A round with several files gives each span an empty piece in the others.
- A catch-up is divided by keys. Steps in time would scan the same tables once for each file.

The keys of an old prepared write become spans of their own, so the rest of their shard stays covered.

## What the tests found

A round first waited until every led shard had applied its timestamp. A leader without a quorum delayed its node's other shards for the 2 s of a read's timeout. The wait is now an eighth of a round.

After an outage of the repository, both shards got new bases although their files had caught up. The planner skipped the streams whose last pieces were old, and saw a gap. It now lists all
streams before a gap counts.

A model-labelled test on real processes found two gaps. A node that restarted just after a new base continued from that base, and skipped the changes before it; it now continues the
oldest period that it can. After a take-over, the writer took the restore's timestamp for lost history, and skipped past the first base; it now starts there.

## Not done

A restore reads the index of every change file in which its span has a piece: 10,800 files for each day since its base. Combining old change files by span would remove that cost.
Nobody has measured a restore of more than minutes of changes.
