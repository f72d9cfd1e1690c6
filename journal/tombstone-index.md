# An index of tombstones instead of fragments

## Problem

A read needs the highest cutoff over a key among the tombstones with `commit <= R`. Retention produces nested spans, and
100,000 overlapping tombstones may make engine reads at most 2 times slower (3 times for historical reads), with no
insert stalling apply.

Fragments, as in Pebble and RocksDB, store the list of tombstones for each interval between bounds, which is quadratic
for nested spans. On Pebble 2.1.7 the first read after 10,000 range deletes took 2.5 to 5.8 s, and 100,000 exceeded 8 GiB.

## Options

Index time alone, in µs, for 101,000 tombstones (`BenchmarkSeek`; one run each on a quiet machine). Each cell is the
range over six shapes of overlap.

| Structure | 1 key, latest | 1 key, historical | 50 keys, latest | 50 keys, historical | Slowest insert |
|---|---|---|---|---|---|
| Fenwick tree of envelopes | 0.5–6.1 | 2.0–21 | 2.1–57 | 4.0–38 | 28 ms |
| Levels of segment trees with fanout 64 | 0.5–2.8 | 2.1–3.5 | 1.4–12 | 4.3–9.2 | 45 ms |
| The same, with abbreviated keys | 0.4–2.4 | 2.0–3.6 | 2.0–12 | 5.8–10 | not measured |
| The same, without them, and large merges deferred (chosen) | unchanged | unchanged | unchanged | unchanged | 5–15 ms, on a busy machine |

**Fenwick tree** (`experiments/fenwick-index`). Sort by commit timestamp, and store for each Fenwick node the upper
envelope of its tombstones. It is short, needs no segment tree, and does not depend on insertion order. I expected the
small envelopes to stay in cache. They do not for historical reads, which pick about 8 different ones each time, and each
comparison follows two pointers to reach a key.

**A dynamic B-tree with history in its slots** was dropped on paper. Splitting a leaf copies its history, which I
estimated at 320 MB for random spans.

**Levels.** Each level stores its distinct bounds once, in one byte array, and a 64-ary segment tree over them. A node
keeps its latest cutoffs, and a snapshot after every 64 updates, so a historical lookup replays at most 64 updates in each
of three nodes. Levels grow by 16, and merge in linear time. An earlier prototype with a binary segment tree and a rebuild
by sorting had a slowest insert of 245 ms.

**Abbreviated keys** put the first steps of the binary search in one breadth-first array of 6-byte probes. I expected to
halve the search. The gain was within the noise: keys with long shared prefixes tie with the probes, and the remaining misses
are in the last steps. Removed.

**Deferred merges.** Merging 8,192 new tombstones into 100,000 took 20 to 45 ms on the apply task, and grows with the
index. That overflow now waits in a level of its own for a background task. If the task never runs, the next overflow
merges inline, which is also right for a backlog.

## Result

Engine reads were at most 1.7 times slower at the latest timestamp and 2.0 times at historical ones (1.8 and 2.1 in a
second set of runs, on a busier machine); the table is in
[docs/semantics.md](../docs/semantics.md). That benchmark defeats the usual shortcut on purpose: a version newer than every
cutoff needs no search at all. Inserting 100,000 tombstones takes 0.07 to 0.3 s in one batch, and 11 to 17 µs each one at
a time.

Once the engine's own reads were faster, the same index cost up to 2.4 times the read without tombstones. Prefetching a
node's bounds and cutoffs together took about a tenth off the reads under tombstones. The worst case, a scan over a
staircase that crosses a bound at nearly every row, is now at the limit of 2.0 times.

Draining 50,000 range deletes with 256 MiB of writes first took 2.9 s. I suspected the index, but it accounted for 0.15 s;
86% was in the write buffer's B-tree. With the redesigned buffer, `BenchmarkDrainBacklog` takes 0.5 to 0.8 s without a read,
and 1.0 to 2.0 s with the first read, on a machine with a load average of 200.

## A ceiling before the search

That left no slack, so a read now first asks for the highest cutoff anywhere in the tier-0 nodes around its keys, at any
read timestamp. It is one array lookup for 64 leaves, and touches no bounds or history. A row that survived a purge is
newer than it, so the ceiling usually decides, and a scan skips its first exact search too.

In three alternating pairs of `BenchmarkOverlap` on a busy machine, the worst median ratio over the earlier shapes fell from
1.96 to 1.37. The ceiling cannot help old rows that lie between newer tombstones. I added that shape, `gaps`; its worst
ratio was 1.70 before and 1.83 after.
A second set of three runs, without the old build, had worst ratios of 1.57 at the latest timestamp (1.70 for `gaps`) and 1.78
at historical ones. Single cells vary by a third on this machine, so the slack is nearer 20% than 30%.
