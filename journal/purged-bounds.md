# `erased` waits for purged shard bounds

## Problem

A split takes its key from a row. A [merge](merges.md#purged-boundaries) removed that key after the purge, but the receipt said `erased` up to one erasure
deadline before the key had left the files. In the simulation, one node had it 28 to 41 times: in descriptors, clipped tombstones, log entries,
superseded manifest records, old rows of the directory and the directory's cache file.

## Options

These were reasoned, not measured.

| Option | Verdict |
|---|---|
| Merge at once, and wait for the ordinary watermark | It copies the purged history: an offboarded tenant's 100 shards become one. |
| Merge after the history, and wait for the ordinary watermark | With the defaults that takes 4.5 + 19 hours and a rewrite, so the deadline is missed. The watermark also ignores entries and manifest records without values. |
| Raise every shard's erasure target after a merge | A large cluster always has a recent merge, so all tables would be examined half again as often. |
| Hold the watermark of all keys until every node is done | One late merge would delay every purge. |
| **Hold only the merged shard's span, and erase early only the files that have bounds** | Chosen. |

## The design

1. A replica whose start key is marked keeps its node's part of each erasure round below the purge, for its span and the previous shard's.
   That of [a lost shard](bugs/lost-shard-bound-blocks-erasure.md) does so only for its span.
2. The merge turns the mark into a `RemovedBound`: the purge's timestamp and that of the merge, without a key. Children inherit it.
3. Each replica of the merged shard erases early, through its GC threshold. It then stores the later tombstones with their fragments joined, and rewrites its manifest.
4. Once the directory has the merged descriptor, and its watermarks have [no step in the shard](bugs/known-bound-in-watermarks.md) that a round can level, the replicas ask for a target in the cluster record. After the [system history](#the-second-history), every node truncates its log and erases its
   replica of the directory through that target, and rewrites its manifest and cache file. When all have, the replicas lift their limit.

The shard drops the `RemovedBound` once it is two erasure deadlines old and the cluster's watermark has passed it.
The progress of steps 3 and 4 is in memory, so a restart repeats the last rewrite.

## Which bounds go

Until cluster version 4, only cross-shard purges marked a bound, and a row in the purged span, a hold or a load job cancelled the removal. Each exception
kept some key after `erased`, and each lasting refusal of the merge kept a purge from being erased. One rule replaced them:

> After `erased`, a bound that a deletion touched is a prefix of a remaining row, or of a bound of a seal, policy, hold or load job.

- Any point or range delete of keys with the start key as a prefix marks it. The mark keeps the lowest timestamp.
- When the GC threshold passes the mark, the leader reads the first row. If that has the prefix, it clears the deletions through the time of its read.
  An exact comparison with the mark, as before, would never succeed under constant deletes.
- Otherwise it splits at the shortest prefix of that row above the bound, and at the nearest bounds of holds and jobs. Only the empty part merges.
  After one such split it merges newer rows too, because descending keys would refill each empty part.
- It splits at the first deleted row in the history instead if those are [many](bugs/bound-merge-copies-purged-rows.md) or [held](bugs/later-hold-blocks-bound-erasure.md), or after a cancelled merge.
- A split at the bound of a hold or job [is marked](bugs/job-end-bound-keeps-prefix.md) for the time after that rule.
- A seal, policy, hold or job with the prefix only suspends the mark, so the bound goes after a legal hold's release.
- An automatic split takes a prefix of a visible row, and marks its child for the deletions since that read.
- Version 4 marks every automatic bound of a shard that has had a deletion. Version 5 does the same for system shards, whose bounds delay no purge.

## Costs

Such a purge takes one history, the system history, one or two steps of the GC threshold and about 10 s: 9 hours with the defaults.
Its merges must fit in the deadline, like its compactions. It also waits for every node, even one without a replica of its span.

## The second history

In 0.8.0 it always took two histories, so it was late if the history exceeded about 40% of the deadline. Two things kept the key for one more history after the merge:

| Holder | Change |
|---|---|
| The directory's replaced rows, and therefore the logs | The system shards log a system history: a quarter of the time between history and deadline, less 8 s, from 0.5 s to the history. Their leaders still keep the whole history, except that the directory passes a removed bound after the shorter one. |
| Any tombstone from shortly before the merge, which may be clipped at the bound | The merged shard has both fragments, so a checkpoint joins them. |

The log also released an early target one segment at a time, and now treats it as urgent. Refusing such configurations was rejected, because running clusters have them.
A short history for the directory at all times was rejected, because its paged reads and retries rely on it.

With `--history 6s`, `--erasure-deadline 22s` and three bounds in the span, three purges on five local nodes took 16.8 to 17.8 s. With 0.8.0 they took 20.8 to 23.3 s.
Spans with hundreds of bounds [took longer](bugs/many-bounds-miss-deadline.md).

## What testing found

- Three of 600 seeds never reported an erasure: a hold or a load job covered only one of the two shards, so they could not merge. At first no purge waited for such a merge; now the shards split at its bounds.
- With a deadline of 20 s, the key was gone after 13 s and the receipt changed after 23 s. Each stage waited for the next report, and the first split for five samples of the load.
  A stage now sends its report at once, and that split needs one sample.
