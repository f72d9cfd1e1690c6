# One tree per shard, or one Pebble database per node

## Problem

A node stores 375 replicas. Compaction must drop exactly the versions that the rule hides, a checkpoint must hold whole
log entries, and storage is paid five times for each row.

## Options

- **A: one Pebble database per node**, with the tombstone index beside it. Pebble has no compaction filter, so space is
  reclaimed by scanning and then issuing `DeleteRange` or point deletes.
- **B: one size-tiered tree per shard**, whose merges apply the rule.

Both were built in `experiments/storage-prototype`: 60 million rows, 40-byte keys, Zipf traffic, 256 MiB of write buffers,
four cores of a shared virtual machine. Cells are the range over three or four runs.

| | A | A, value separation | B |
|---|---|---|---|
| Load, CPU µs per row | 4.5–6.0 | 3.9–6.9 | 2.3–3.4 |
| Write amplification | 5.2–6.1 | 2.8–4.4 | 3.0 |
| Newest 50 rows, µs | 20–44 | 24–54 | 14–32 |
| Reclaim, CPU µs per dropped row | 3.4–4.2 | 2.2–5.5 | 0.7–1.0 |
| Steady retention at 1/128 scale, CPU µs per row (one run) | 11.9 | 13.7 | 5.7 |

With value separation, 19% of the blob bytes were still deleted values after a full compaction, which rules it out for an
erasure deadline. Pebble's own range keys keep history, but took 0.7 to 5.1 ms per get at 10,000 overlapping tombstones.

## Decision

B. It halves the CPU time, but the main reason is that reads, flushes, compactions and snapshots all pass through one
merge that applies the rule. A would translate tombstones into anonymous deletes ordered by Pebble's sequence numbers.

The cost is that the manifest, file lifetimes, recovery and splits are this project's code, and that is where data is lost.
So the tree is tested against a reference map with ties, late commits, splits, snapshots and crashes, and crashed at every
file operation.

## Choices within B

- **Tombstones are in the manifest**, as one batch for each checkpoint, and are dropped by a watermark. Files of their own
  would cost a sync each and need their own merging. Rewriting the list at each checkpoint would be quadratic.
- **A snapshot is a stream of records**, not of files. It costs the receiver one flush, but drops garbage and a sibling's
  keys, and nodes with different table formats can exchange it.
- **The erasure watermark is derived from table metadata**, so an idle shard advances it without rewriting anything.

## What went wrong

**The first watermark was too high.** I derived it from the tables as they are: a version can be shadowed at `W` only if two
tables both start at or below `W`. The reference test, which reads every file and checks each entry against the watermark,
failed in 5 of 60 seeds. With `k@10` in one table, a flush of `k@20` and `k@40` at threshold 50 drops `k@20`. The new table
starts at 40, so `k@10` seemed live until 40, although it was overwritten at 20. The checkpoint now records
`shadowed_from` whenever a partial merge may have dropped such a version.

**Damage to the manifest's last frame looked like a torn write**, so a synced split or removal could be undone silently. I
found this while specifying the format. An empty frame after each sync now tells the two apart.

## Known limits

- Garbage is estimated from range tombstones and splits. Overwritten versions and point deletes are reclaimed by tiering and
  by the erasure deadline only, so a workload of overwrites can use about three times its live size until then.
- A shard's largest table is the whole shard, so its compaction needs up to 1 GiB of free space.
