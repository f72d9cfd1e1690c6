# Erasing by replacing blocks

## Problem

An erasure rewrote every table that held one deleted row. Erasing 1% of the rows rewrote 2.9 of 2.9 GB, which extrapolates to 400 GB per node and day at
the user's size, in bursts of 107 MB/s. The target is 10% of the bytes.

## Options

- **Partition runs by key, into files of about 16 MB.** Not built. A shard gets about 1,000 purges a day and would have 64 files, so nearly all would be rewritten.
  Files small enough to avoid that would be hundreds of thousands per node.
- **Partition by age.** It helps only retention, and each partition is one more table for a page to read. See below.
- **Replace blocks within the file** (chosen). A **revision** refers to the blocks that it keeps, and appends the others with a new index, filters, samples and footer.
  Those are all rebuilt, because they hold erased keys. The manifest names the footer's position. Once no reader has the previous revision, its other bytes become holes.

The file holds back the erasure watermark until its holes are synced. The previous footer's last bytes are zeroed after that, which tells a restart whether to repeat the work.
Small tables, shared or fragmented ones, and shards with 10% of garbage are merged as before.

## Result

`BenchmarkErasure` adds and erases 1% of a shard of 240 MB, 20 times. The figures include ordinary merges. One run each.

| The erased rows | Rewritten with merges | With revisions | Tables | Disk space, over merges |
|---|---|---|---|---|
| Two whole channels | 100% | 5.3% | 6.2 | 1.05 |
| The oldest messages of all 200 channels | 100% | 6.8% | 6.0 | 1.05 |
| The oldest rows, with index rows at random keys | 100% | **19%** | 6.0 | 1.04 |
| The same, if no merge exceeds a quarter of the shard | 100% | 7.7% | 8.5 | 1.05 |
| Random messages, by key | 100% | **61%** | 1.7 | 1.10 |

Two rows miss the target, for one reason: a block holds 40 to 150 rows, so rows at random keys are in most blocks. The
[limit on merges](../experiments/age-partitions/merge-limit.patch) confines the oldest rows to one table. It is not adopted: at 225 GB it would save 26 GB of writes a day,
and every uncached page would read 2.5 more tables.

An erasure on schedule now has 50 minutes for its backlog instead of 10 s, so it runs at the lowest rate, 32 MiB/s.

## Costs

- A revision still reads its whole table, and takes the same CPU time as the merge did: 0.9 s.
- Each erasure used to leave one table. Now the [limit on runs](cold-reads.md) alone bounds what a cold page reads.
- A hole frees only whole pages. A file's length can be three times its data, which a copy that ignores holes then takes.

## Wrong guesses

- Counting the pages beside holes as ordinary garbage made the random case rewrite 133%: a revision, and then a merge for space. They now count only on a full disk, or from 30%.
- The zeroed footer alone did not prove that the holes exist. A copy of a running node can read the start of a file before the trim and its end afterwards,
  and kept erased rows for good. A model tester found that. Holes are now punched backwards, and a start checks the first one too.
- A test of the block cache failed once the new samples took 10 KB of its capacity. The cause was older: an index block that a scan only passed through counted as unused,
  and its eviction took its hot children with it. Loading a child now counts as a use.

## Garbage in stored bytes

[The first attempt](bugs/point-delete-reclamation.md) to count overwritten and point-deleted rows failed because samples were spaced by raw bytes. Tables now have a second
set, spaced by stored bytes and weighted, so a large or incompressible row counts by its share of the file. The writer notes which samples their own table shadows. A background task looks
up the others through the filters of newer tables, and in a write buffer that grows too slowly to be flushed soon.
