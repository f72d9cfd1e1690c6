# Freeing the space of deleted rows

## Problem

A full disk stayed full after every row was purged and the history had passed. Garbage was estimated at the GC threshold of
the last checkpoint, and a node that refuses puts had no reason for another one until the erasure schedule, hours later.

## What was needed

A checkpoint was the obvious fix, and only one of five. A test fails without each.

| Obstacle | Change |
|---|---|
| The leader advances the threshold every eighth of the history: 30 minutes by default | It also does so when that makes garbage of 2% of the shard. |
| No checkpoint publishes the threshold | Each replica applies the same rule. |
| A checkpoint that met `ENOSPC` was repeated with its old threshold | It is replaced if the new threshold frees space. Replacing it at every retry would freeze another write buffer each time. |
| A compaction for space merged every old table, whose live rows may not fit | Single tables are rewritten, the one with the most garbage first, if their output fits. |
| The log holds the rows too, within its budget | A full disk releases entries that are older than the history. |

Samples show only range-deleted rows. Table footers now count point deletes, which are assumed to remove rows of average size.
A [search for shadowed samples](bugs/point-delete-reclamation.md) added large and overwritten rows, and was undone. The [second attempt](table-revisions.md#garbage-in-stored-bytes) stayed.

## Rejected

- Advancing every shard's threshold each minute costs a log entry and a checkpoint a minute on every idle shard.
- Rewriting a table for any garbage writes 99 bytes to free one. Tables from 10% to 50% share a budget of 2 MiB/s of output.
  The fractions and the budget are reasoned, not tuned.
- Releasing the whole log of a full disk would only let more puts in, and leave less to release when it is needed.

## Result

Five nodes on 400 MiB each were filled, purged and restarted with `--history 5s`. Puts had still been refused after 90 s and two
restarts. They were now accepted within 2 s of the first (one run).

## Cost under the messaging load

Two simultaneous clusters ran `measure peak --node-memory-mib 512 -- --rate 25000 --reads-per-write 0.2`. These are sums over five nodes for 116 s.

| | Checkpoints | Write amplification | CPU seconds | Tables at the end, MB |
|---|---|---|---|---|
| Without early reclamation | 215 | 2.9 | 270 | 1,883 |
| With it | 329 | 3.6 | 275 | 1,864 |

The extra output is 1.6 MB/s per node, within the budget. It frees almost nothing here, because a deadline of two minutes soon rewrites the same tables.
