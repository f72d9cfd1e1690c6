# Snapshots as stored blocks

## Problem

An emptied node was rebuilt at 71 MB/s, which is 53 minutes for 225 GB. The target is 400 MB/s. The sender compressed the rows for the network,
and the one receiver compressed them again for its table. Four senders at the default `--snapshot-rate` could not exceed 268 MB/s either.

## Options

| Option | Verdict |
|---|---|
| Copy the table files | Reasoned about only. They hold garbage and the rows of a split's other half. |
| Send data blocks | Built. The receiver checks and indexes each row, and stores the block as it is. |
| Let followers send | Not built. The default rate is doubled instead, so that by calculation a lost node's two cell mates permit about 540 MB/s. |

The sender copies a stored block under the rule of compactions: it lies in the span, has no garbage, and no other table interleaves with it. It encodes the other rows itself.

## Results

`experiments/restart-and-rebuild/measure.py rebuild --flags='--memory 2GiB' --size-mib 1200 --cores 4`, on a 32-core virtual machine whose five nodes share one disk.
There were three alternating runs at 19,600 rows/s. The latencies are those of the first 3 s.

| | Before | After |
|---|---|---|
| MB/s, until the last replica is installed | 84 to 88 | 128 to 140 |
| The receiver's CPU time | 10.9 to 12.5 s | 6.9 to 7.6 s |
| Write p99, against about 15 ms without a rebuild | 15 to 16 ms | 15 to 17 ms |
| Read p99, against 5.0 to 6.2 ms | 7.6 to 7.7 ms | 7.1 to 8.6 ms |

**The target is missed.** I had assumed that all four senders refill an emptied node at once. A timeline of the sent bytes shows two snapshots at a time,
which is the planner's limit per node, and the receiver uses under one of its four cores. A lower `maxMoveCost` has not been tried.
The blocks and the higher rate were not measured separately.

## What failed

The measured build did not compress a chunk of blocks again. Large values that resemble each other then took more bytes than before, and
`TestSlowRebuildKeepsNoPurgedRowOfAnotherShard` timed out. That pass is therefore back, and its cost is not in the figures.

## The default stays at 64 MiB

The runs above doubled `--snapshot-rate` to 128 MiB. That fills a link of 1 Gbit/s. On a busy machine, `slow-follower` then had p99 ratios of 2.8 to 25 during its rebuild,
against a limit of 1.5. The rate was not shown to be the cause, but the default was restored.
