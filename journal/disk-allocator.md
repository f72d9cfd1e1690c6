# One allocator for disk space

## Problem

The reserve was only free space, so another program could take all of it. Five thresholds, an allowance for point deletes and a log budget with two
message flags then rationed what was left. Seven known issues had that cause: a start, a flush, a split or a log entry found no space, and so no purge freed any.

## Decision

`diskspace.Allocator` has three reservations on each volume: for the log, for the present write buffers, and for the output of a compaction. Each table write
is checked against those below it. A ballast file holds their sum. A write that fails with `ENOSPC` releases what it needs and is repeated, and maintenance refills the ballast.
Part of it is released only while the node opens its files. That part halves if a start cannot refill it.

Because a flush now fits, the log can be truncated. It is sealed after each sixteenth of its reservation, so it takes any number of entries in constant space.
That replaced the log budget, its two flags, the refusal of reads and cutoffs, and the allowance.

| Option | Verdict |
|---|---|
| A ballast of half the reserve | 3 GiB for an empty node, and hundreds of local nodes share a disk. It follows the node's contents instead. |
| Count the ballast as used space | No test helper would change, but a small disk would lose up to a further fifth of its capacity. |
| Release it at once | The other program takes it. |
| An unlinked file, which no rollback can leave behind | It is gone at the restart that needs it. A node removes its ballast when it stops before `upgrade finalize`. |
| Reserve the input size of each compaction | It would refuse the erasures that free the most. |

These were only reasoned about.

## What failed

- `Rotate` seals only a segment with values, so a log of reads and floor records grew without limit. It also must not be truncated at once: lazy followers would need snapshots.
- The manifest kept up to 4 MiB of garbage, twice the smallest reservation of the log. It is now rewritten sooner on a full disk.
- A flush that could take half of the remaining space made the node refuse the range delete that would have shrunk it.

## Result

Five processes with `--memory 256MiB` held 80 MB each on file systems of 500 MiB, and another program took the last byte of all five (one run each).

| | Release 0.7.0, ext4 | Now, ext4 and tmpfs | Now, ext4 filled again every 50 ms |
|---|---|---|---|
| Restarts of all nodes after which a get succeeded | 1 of 3 | 3 of 3 | 3 of 3 |
| Cutoffs afterwards | 0 | 1,500 of 1,500 | 1,500 of 1,500 |
| A purge frees the tables, with `--history 2s` | It times out | After 3 s | After 3 s |

## Limits

A program that never stops writing races with the refill for each byte that the node frees. In the last run, a compaction cost one node 28 of its 31 MB of ballast.
A file system without `fallocate` has no ballast.
