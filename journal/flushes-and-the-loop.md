# Flushes that stopped the loop

## Problem

With flushes, the write and read p99 of `fleet-rate` were [32 and 22 ms](room-for-a-burst.md#one-machine), against 25 and 14 in 0.13.0. Without flushes they were equal.

Profiles of five nodes with 375 replicas each showed no cause: flushes took 10.1% of the CPU time against 10.8%, the loop's maintenance 3.3% against 3.6%, and collections 4.3% against 3.7%.
An execution trace did. **The loop was runnable, but not running, for 4 to 12 ms about twice a second,** always after a sweep. Its own processor ran flush workers meanwhile.

The Go scheduler queues a woken goroutine on the processor of its waker. Idle processors steal from that queue, but a node has only two others, and those were soon in the syncs of the first
two flushes. The loop then yielded, as it does every 3 ms to [renew its time slice](pacing.md), and went to the end of the queue. 0.13.0 has the same defect.
The [staggered checkpoints](time-windows.md#large-nodes) made it frequent, because each sweep starts about ten at once.

## Options

| Option | Verdict |
|---|---|
| Start one checkpoint at a time | Hides it. One large flush or compaction can still land on the loop's processor. |
| Never yield | The runtime then preempts the loop after 10 ms, and runs the same queue. |
| A waker that blocks in a futex | It enters the system call with the woken workers in its own queue. |
| **A waker behind a timerfd, in the runtime's poller** (chosen) | The loop makes one system call, and wakes no goroutine. It covers flushes, compactions, inspections, log reads and backups. |

`TestYieldOfTheSubmitterRunsNoLongTask` has the rule. The simulation has no processors, and no answer depends on which one runs a task.

## Result

In traces of 10 s on two nodes, the loop waited over 3 ms behind workers, outside a collection, 15 and 17 times before, and once on each node after. The second run had a far busier machine.

`fleet-rate` with 10 nodes and 75 shards each, on 32 cores that ran nothing else: 8 s of preload, 4 of warm-up, 11 measured. The three alternated, and no call failed.
"Without" is the same commit, with the loop waking all workers. Both had primaries, whose loops were 53 to 61% busy, and neither compacted; 0.13.0 compacted 53 MiB in each run.

| Three rounds | Write p99, ms | Read p99, ms | Rows/s per core |
|---|---|---|---|
| With the waker | 20.7, 20.9, 20.1 | **12.1, 12.2, 11.1** | 10,584, 10,923, 11,464 |
| Without | 22.8, 22.5, 20.7 | 13.6, 14.5, 12.9 | 10,544, 10,920, 11,534 |
| 0.13.0 | 22.7, 20.0, 19.7 | 12.7, 10.9, 10.8 | 9,515, 10,198, 10,775 |

The waker takes 1.5 to 2.2 ms from the read p99 in every round, at no cost. The p99s are now within 1.3 ms above those of 0.13.0, and **the target of 10 ms for reads is still missed** with 75 shards.
This smaller point shows less of the regression than the original one, so it does not prove that all of that is gone. A run with 20 nodes was void: its host delayed the virtual CPUs by 600 s per round, and every release had p99s above 500 ms.

## Where a flush's time goes

Five nodes of 256 MiB, in % of all CPU time. A node with 8 GiB flushes a twentieth as often.

| Shards per node | 75 | 8 |
|---|---|---|
| Flushes per node and second; their mean size | 25; 75 KB | 2.2; 780 KB |
| Sorting, encoding and compressing | 2.3 | 3.5 |
| Creating the file | 2.0 | 0.4 |
| Its end, its sync, the directory's sync, and opening it | 3.2 | 0.6 |
| The manifest | 1.9 | 0.3 |
| On the loop: choosing the buffer; encoding the shard's metadata | 1.9; 0.9 | 0.3 together |
| Collections, which small nodes have often | 4.3 | 1.3 |

With the default of 8, what remains is per byte. So only the search for the largest buffer was changed, which visited every table. Batching the files of several shards was not tried.
Three quarters of a creation are ext4 skipping recently deleted inodes, which it does only without a journal.

## What remains

- With three processors, the collector's fractional worker takes the loop's for 2 to 3 ms, once or twice per collection.
- Workers of reads, applies and the log are still woken by the loop, because they are short. One that blocks can delay it.
- A node's flushes and the scans over more runs are the cost of fan-in 12 here: scans took 12.9% against 9.1%, and compactions 0% against 2.2%.
  The runs are too short for a twelfth table, so [cloned nodes](cloned-nodes.md) have the comparison with each release's steady compactions.
