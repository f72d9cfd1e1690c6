# Table writes and log syncs on one disk

## Problem

In steady state the write p99 was 90 to 220 ms, in bursts. Flushes and compactions were suspected, but nothing showed it.

A build that logged every file operation above 8 ms, beside the disk's counters for each second, did. In 40 s at 250,000
rows/s, 2,458 log syncs were that slow, up to 86 ms. Seconds in which the disk wrote under 350 MB and discarded nothing
had almost none. The worst seconds wrote 900 to 1,150 MB and discarded up to 1,000 MB. The five replicas of a shard reach
the same threshold at the same moment, and each then wrote as fast as a core could merge.

The disk is virtio, with ext4 that has no journal and is mounted with `discard`. So an unlink discards its blocks at once,
and the journal commits that I had expected to find do not exist here.

## Each remedy alone

`experiments/sync-interference` has five logs that sync 56 KiB every 1.5 ms, and five writers of 128 MiB tables. Log sync
latency in ms, weighted by time; one run of 5 s each, on a machine that was doing other work.

| Tables, at 250 MiB/s in all | p50 | p90 | p99 |
|---|---|---|---|
| None | 0.7 | 1.9 | 4.8 |
| A sync every 16 MiB | 0.8 | 5.2 | 11.1 |
| That, and unlinked: the old behavior | 0.8 | 7.4 | 22.1 |
| A sync every 1 MiB | 0.6 | 1.4 | 3.7 |
| `sync_file_range` every 512 KiB | 0.6 | 1.2 | 4.0 |
| That, and paced | 0.6 | 1.3 | 3.7 |
| That, unpaced, and unlinked | 0.7 | 1.4 | 23.2 |
| That, but truncated in steps of 2 MiB with 5 ms pauses | 0.7 | 1.5 | 3.0 |
| The same without pauses | 0.7 | 1.3 | 2.6 |
| `sync_file_range`, overwriting an old file | 0.6 | 0.8 | 1.2 |

| At 750 MiB/s, two runs | p50 | p90 | p99 |
|---|---|---|---|
| New files, truncated in steps | 1.3, 1.4 | 3.8, 4.1 | 6.7, 7.8 |
| Overwritten files | 0.8, 0.9 | 1.4, 2.1 | 4.9, 6.5 |

Each discard is a request of its own, so the steps can live in the file system wrapper, where they cover log segments too. I
concluded that they need no pauses. Five real nodes that removed tables at once still filled the disk's queue for whole
seconds, so each step is now followed by a pause of its own length. Truncating an unlinked file also emptied it for
its other readers, which the file system's contract test caught. A write lease now proves that there are none. Pacing gains nothing in the first table, whose writers are not synchronized. It is there for the
replicas that are, and for the processors that a merge takes from the event loop.

## Pacing

A fixed rate is wrong at some load, and a duty cycle smooths little here: compactions already ran 22% of the time.

- A compaction runs at the rate that would finish all due compactions in 10 s, or in a third of the erasure slack. A larger
  backlog raises the rate without limit, so pacing cannot make a node fall behind.
- A flush pauses less as the write buffers grow from 75% to 100% of their budget. It stops pausing when a split, a
  membership change or a closing replica waits for it.

With writeback, steps and pacing together, 45 log syncs in 40 s took over 8 ms instead of 2,458, and at most 22 ms. The write
p99 went from 90 to 21 ms and the read p99 from 51 to 16 ms (one run each; other commits landed between the two).

## Spreading the rewrites

Shards that start together reach their erasure target together, and the old stagger covered an eighth of the period. So the
cluster did all of a minute's compaction in about 20 s, at up to 900 MB/s. Each replica now rewrites on a fixed grid of
timestamps, with its own phase over the whole period. It also no longer checkpoints at each advance of the GC threshold while
its compaction runs. The gain of this change alone was not measured.

## Reusing files

An obsolete table is kept as a spare for up to 20 s, and the next table of at least half its size overwrites it. A spare
holds purged rows, so it keeps its erasure watermark, and is removed as soon as that is due.

My first version marked a spare by clearing its table pointer. A compaction plan pins nothing and read that pointer later.
The engine's tests missed it; seed 288 of the simulation found it.

Log segments had the opposite problem. Once entries were compressed, a log at 150,000 rows/s reached a 2-minute erasure
deadline before its size limit, and a segment that is due is unlinked: 0 of 60 were recycled in a minute. A full segment is now
released two eighths of the erasure period earlier, so that it is overwritten in time.

## The bursts that remained were not the disk

They raised the read p99 as much as the write p99, in seconds without a slow sync. Execution traces showed:

| Cause | Stall | Change |
|---|---|---|
| `slices.Grow` of a flush's 29 MB of sort space clears it without preemption, and the host supplies each new page slowly. A garbage collection or a change of `GOMAXPROCS` then waits with every goroutine stopped | 20 to 105 ms | `make` clears in preemptible pieces. No stop in a later trace exceeded 9 ms |
| A flush shrinks the live heap, and so the heap goal. The runtime returned 60 to 250 MB to the kernel (`GODEBUG=scavtrace=1`), and faulted it in again at about 10 ms per huge page | 300 ms of 10 ms cycles | `GOGC` is adjusted after each collection, so that the goal follows the peak. The last 8 collections of each of two runs returned nothing |
| The executor counted a task's time when it ended, so a finished compaction raised `GOMAXPROCS` | | Flushes and compactions are not counted |

## Less rewriting

A shard used to be rewritten at 30% garbage. It now waits for 50%, unless the node as a whole has 25%. The main job's erasure
deadline forces a rewrite about every minute anyway, and that now does nearly all of them: 47 compactions in 40 s instead of 70,
and 8.3 GB instead of 9.6.

A compaction copies a compressed block that has no garbage and that no other table interleaves with. It still decodes the
block, to apply the same rule to each row. [I had dismissed this](table-format.md) because edits touch most young blocks. In
`BenchmarkMessaging` 31% of the output is copied, and compaction takes 894 instead of 940 ns per row (one pair of runs), at the
same size on disk. That is less than the third that I had estimated: reads, writes and checksums remain, and so do the
index rows, which are half of the rows and always interleave.

## The resulting rules

Compactions, background verification and snapshots bypass the block cache, and also the kernel's cache if the file system supports
`RWF_DONTCACHE`. Before a compaction commits, it loads the output blocks that replace frequently read ones.

Tables share the disk with the log, so they are written only as fast as their backlog requires, and new tables overwrite obsolete files.
A node that is short of CPU compacts more slowly, unless it needs the space, erasure is late or requests are queuing.
