# Shard merges

## Problem

A channel that appends and trims splits at its newest keys, while its old shards empty. With `--split-size 1MiB` its trim was refused for overlapping 65
shards within a minute. With 2 MiB and constant data, 26 shards became 92 in 14 retention periods, and 67 were empty. One `count` added ten shards by load.

## Moving the data

These options were reasoned, not measured.

| Option | Verdict |
|---|---|
| Move both shards onto the same nodes, and share their tables | The moves copy the data anyway. Each replica of the target would need a current replica of the source when it applies the merge, which one old disk breaks. |
| Freeze the source, and log all of it in one entry | Simple, but only for a few MiB, so no split by load could be undone. |
| **Copy the source through the target's log while it serves** | Chosen. Rejoins, snapshots and moves need no new rule. It costs one rewrite of the source. |

`internal/shard/merge.go` has the steps and invariants.

## Decisions

- **A merge can be cancelled.** An earlier prototype only rolled forward, so it needed a lock on the source and a replicated cursor, and `recover` could leave
  a source frozen for ever. Now the target's log decides, and a new leader always cancels. The source logs nothing before its freeze. Its leader
  pauses GC in memory, and each read checks the thresholds.
- **The freeze carries the floors.** A replica that has logged it answers no poll, so every floor that a cutoff relied on reaches the leader with the
  acknowledgements of that entry. `FINISH` is stamped above it.
- **A draining leader aborts a `Prepare`.** If it asked for a retry, a write on both shards would keep each from draining.
- **Shared tables are rewritten first.** They hold rows that the source may have purged and erased since the split.
- **The GC policy takes the lower version.** With the higher one, the merged shard would ignore a hold that had yet to reach the other shard.
- **No record marks a merged shard.** A descriptor with a higher `merge_generation` over its start key proves it, to replicas and to each copy of the directory.
- **Replicas may overlap on a node.** Blocking a lagging target until a newer child is gone could cost a quorum. Its split omits that child instead.
- **Every voter logs the copy before the freeze.** A recovery then lacks the source's keys only if all holders of `FINISH` lose it after the source was erased,
  which [waits for a checkpoint](bugs/lost-log-after-merge.md). Such keys get a shard without a copy, like any shard that has lost all disks.

## Recovery

| The selected logs | Plan |
|---|---|
| No `FINISH` | Both shards stay. The target cancels, and the source unfreezes by itself, because the target may lack even `BEGIN`. |
| `FINISH` | The target has all keys, whatever the source's log says. |
| A `FINISH` that is not known to be committed, and a newer descriptor of either unmerged shard | The merge was cancelled. The log ends before the step. |

Giving the keys back by a planned split was rejected: replaying `FINISH` would publish a descriptor that erases the source. A frozen source still logs
rejoins, so it vouches for no purge above its freeze.

## Policy

[Fleet](../docs/internals/placement.md#splits-and-merges) has the thresholds. Sizes alone prevent oscillation, so a trimmed shard merges within seconds of its compaction. Load needs a memory:
the peak rate, and ten minutes in the shard's state, which outlast its leaders. A split by size resets the peak, or a channel's old shards would stay for its half-life.

"Busy" is 300 requests per second as a leader. The first choice was 1,000, but the 30 nodes of the `grow` scenario lead 350 each, and one with two shards
of 245 could neither transfer nor split either. Four runs ended at 1.19 to 1.27 times the mean leader load, where it allows 1.25, and one took 214 s to settle.
With 300, two runs ended at 1.11 and 1.18 after about 70 s. The figure is fitted to that scenario, and its CPU cost between the two rates was not measured.
Loop utilization would not serve, because pacing makes it nearly independent of the load.

## Purged boundaries

A shard marks its start key when [a deletion touches it](purged-bounds.md#which-bounds-go), or a split falls inside a tombstone. Removing the key at once would copy the purged history,
and the target would split inside it again. So the removal waits for the GC threshold. `erased` [waits for it](purged-bounds.md).

## Measurements

Five local processes on a busy machine, one run each.

| Case | Before | After |
|---|---|---|
| A channel appends 1 MB/s and keeps 3 MB, `--split-size 1MiB` | Trim refused at 65 shards | 7 to 9 shards after 150 s, no refusal |
| CPU of its puts and newest pages, against one shard | 4.1 to 6.4 times | 3.6 with merges alone; 1.6 and 2.0 with one floor poll for a page too |
| Constant data, `--split-size 2MiB`, retention periods 3 to 16 | 26 to 92 shards | 23 to 26, at most one empty |
| `tidemark-chaos run merges`, seven nodes: the longest write during 20 merges | | 56 ms |
| The freeze of five sources of up to 20 MiB, under load on overloaded cores | | 36 to 252 ms |
| Stored results of 500 clients after a split into 101 shards | 10.9 MB | Below the 108 KB from before the split |

## What testing found

- The first driver counted its wait for a lazy follower against the 200 ms of the drain, and cancelled at once.
- `CANCEL` flushed the target like a split. Disks that filled during the copy therefore cancelled the merge and could not apply that step, and neither shard
  served a read. Now the next checkpoint drops the copy. `BEGIN` still flushes, [as a split does](bugs/split-blocks-full-follower.md).
