# Erasure that rewrites only garbage

## Problem

Any two tables with overlapping spans counted as holding overwritten versions, and any later tombstone as covering rows. With many
channels all tables overlap, so every active shard was rewritten every 13 hours.

## Options

- **Look up each key at its flush.** Every replica would need its filters in memory, also for tables that a merge will soon replace.
- **Divide runs into files.** It would narrow the rewrite after one tenant's purge, but retention and edits touch most files. Not built.
- **Search when the erasure is due** (chosen). It adds no stored state, and nothing to writes.

A table is merged if its footer or samples show garbage, if the span of a new tombstone holds a hidden version, or if it shares a key with
another table at the threshold. For the last, the versions above the watermark are looked up through the filters. Both tables of such a pair are
merged, because a merge drops a version only when it sees the newer one. The other tables are recorded as filtered at the threshold.

The merge drops point deletes without the kept tables. Those are therefore looked up whatever the watermark says, so that a wrong watermark
cannot bring a row back.

## Result

`BenchmarkFullShard`, in MiB. Each case had read 1,051 and written 1,025.

| Since the last erasure | Read | Written |
|---|---|---|
| The whole shard is new, and has no garbage | 1,376 | 0 |
| 1,000 inserts | 38 | 0 |
| A range delete that covers no row | 1.0 | 0 |
| An edit of a recent row | 0.2 | 0.1 |

The first version searched for one table at a time, and read 2,739 MiB in the first case: at 2% false positives, a large table's lookups reach every part
of the older ones. One pass in key order halved that.

One deleted row in the oldest table still rewrote that table, which is most of the shard, until [revisions](table-revisions.md).
