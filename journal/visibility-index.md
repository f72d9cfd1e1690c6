# The visibility index

## Problem

100,000 overlapping tombstones must not make reads 10 times slower. Three caches ([deletion vectors, empty intervals and span
summaries](reads-behind-deletes.md)) met that only for repeated reads. Scans filled them, so the first scan on a replica took 40 to 130 ms,
and a block that mixed hidden versions with later ones was examined again at each new timestamp.

## Options

| Design | Result |
|---|---|
| Rewrite the range as a multiversion B-tree with copies of the rows | A prototype: 1.4 times for a first scan and 2.7 at random timestamps in the engine, for 1.03 to 2.8 times the space. The bound holds only after a rewrite of 0.05 to 0.3 s per 100,000 versions, which each delete outdates, so purges would have to wait for it. It does not cover the write buffer. |
| Store the deletion vectors, and add the visible intervals of each subtree | Not built. Positions change with each insertion, flush and compaction, and one source cannot see the point deletes of another, so the summaries would stay. |
| **An index of keys and timestamps, independent of the sources** | Chosen. It needs no format change and no write, and replaces all three caches. |

A **group** is a rectangle: adjacent versions whose visibility ends at one timestamp. A scan lists the groups that contain its timestamp, and reads
each from only those tables whose timestamps overlap it. Versions and tombstones above the region's last timestamp are merged in as before.
An update reads those, and the groups that they touch.

## Decisions

- **Every replica builds it, before any read.** Samples of the tables, buffers and tombstones suggest which spans are mostly deleted, and a short scan confirms it.
  256 tombstones in such a span start a region, and every 16 further ones update it. Scans that skip much ask for regions too, which covers point deletes.
- **Credit bounds the cost.** A tombstone earns 512 steps of a merge, and a scan 8 for each that it wasted. Updates of 1,000 tombstones spent 3 to 59 for each.
- **A leader acknowledges a burst no faster than it indexes it,** from 4,096 tombstones and a backlog of 512. Without that, the scan directly after
  100,000 deletes in batches of 100 took 2.8 to 17 times as long as the plain one. A promotion with 50,000 pending deletes takes 0.5 to 1.0 s.
- **It is rebuilt, not stored.** A tree with 4,096 tombstones or more is [indexed before its node serves](bugs/first-scan-outruns-index.md), and a split
  clips the regions. A limit of 16 steps for each tombstone was too low for tombstones that hide 100 rows. A stored index would hold keys, and need its own erasure and crash recovery.
- **A scan starts without it,** and switches after 64 wasted steps. A group costs a seek, and most pages need none.
- **A late write lowers the region's last timestamp,** instead of discarding it. Cross-shard writes are always slightly late.
- **Memory pressure removes the oldest history first,** [in every shard](bugs/visibility-index-thrashing.md). Latest reads behind millions of point deletes then stay fast.
- **Two flat levels, not a tree.** With rows that live briefly at random keys, the union of 16 segments contains most timestamps, so a third level would omit nothing.

## Result

Real processes, five nodes on a busy machine, one run each. Ratios are to the same rows without deletes, and the worst of the four patterns of `overlap-first-reads`.

| Scan | Three caches | Index |
|---|---|---|
| The first, just after the deletes | 57 | 1.2 |
| The first, after a promotion | 122 | 9.7 (a single sample, at twice as many threads as cores) |
| The first, after a restart | 99 | 3.7 |
| At random timestamps, median | 6.5 | 2.1 |

Five later runs, with the limit on bursts, had at most 2.7 just after the deletes, 8.6 after a promotion and 2.5 after a restart.

In the engine alone, where the plain scan takes 3 to 9 µs, the worst first scan fell from 134 ms to 0.3 ms, and the worst ratio at random timestamps from 3,000 to 30.

**Cost:** a repeated scan of isolated rows is slower than from a summary, which had copies of them: up to 19 times the plain scan instead of 4.1,
or 50 to 80 µs. On real processes that is 1.0 to 1.9 times. The index takes 50 to 70 bytes for each group, and the vectors took 10 for each version.

## Bugs and wrong guesses

- A key with several versions cannot share a group with other keys: the group's bounds would include its other versions. Found on paper.
- A compaction that moves a loaded version to its origin changes the timestamp by which a group finds it. It now moves none within a region, and discards the other regions, which are newer than its start.
- Skipping a hidden group closed the merger that owned the current entry, and the scan restarted at the empty key. The model test failed at once.
- Credit alone bounded the cost far too loosely. With a small range delete for every 20 rows, a third of the messages stay visible and no scan needs an index,
  but passes took 35% of all CPU time. Charging updates eightfold left 10 to 15%, and stricter ratios of samples changed nothing, because some run of samples is always hidden
  by chance. The confirming scan left 7.5%, all of it searching, and a longer interval after empty searches 3.9%. In the messaging load the engine's cost did not change measurably.
- Loading cold blocks counted as wasted work, so an aged node spent a third of its block cache on regions that 1 page in 300 used. It now has none.
- A credit of 4 for each wasted step never finished a region over rows that are newer than the read, which a scan skips cheaply.

`TestIndexedScansMatchReferenceMap` puts writes, late writes, loads and compactions between the steps of each update, and compares with a map.
