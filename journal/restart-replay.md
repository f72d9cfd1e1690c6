# Restart: reading the log once

## Problem

A node with 375 replicas and 1 GiB of log took 8 to 11 s to restart, and its loop was blocked for 4 s of that. The failure detector took
the stall for a slow host, and raised its timeout to 7 s and more. After a power loss every shard waits for its slowest voter.

The log was read three times. The scan read whole segments, and kept only positions. Each replica then read its entries to note their timestamps
and descriptor changes, and the loop read them again to apply them. Neighbors in a segment belong to different shards, so each
of those reads was a system call: 2.0 million for 1.0 million entries.

A returning follower's backlog was read twice. A task in the clients' read pool filled the page cache and discarded the data, and the loop read it again.

## Options

| Option | Verdict |
|---|---|
| Map the segments | A prototype took 5 to 6 s. A disk error becomes a signal, a cold page blocks the loop, and segments are recycled under the mapping. |
| Apply in the order of the segments | Reasoned about only. A second scan, and one shard without a leader would hold up the others or need the old path. |
| Keep the entries from the scan | Built |

The scan now decodes up to four segments at once, and copies the entries after each checkpoint into the entry cache, one buffer for each
shard and segment. The checks between segments and the replay stay sequential, so the same damage ends the log at the same batch.

The write buffers are empty at that time, so the cache borrows their budget, and an entry is released as soon as it is applied. Entries beyond that
budget are evicted as usual. They still cost one read before the loop starts, and one on a worker.

A backlog's task has its own pool, and hands the verified entries to the loop. One pass of the loop submits at most 8 MiB of applies.
The write buffers bound the rows of a replay but not its entries, so a node also checkpoints once 2.1 million entries are uncovered.

## Results

One node with two threads, 375 replicas and 1.0 million entries in 670 MiB, on a machine with a load average of 50 to 130. Four alternating runs on copies of one directory:

| | Before | After |
|---|---|---|
| Until the log is applied | 6.1, 9.3, 11.8, 13.1 s | 3.2, 3.6, 5.7, 5.9 s |
| CPU time | 6.7 to 7.8 s | 3.8 to 4.1 s |
| Longest wait for the loop | 3.0 to 5.0 s | 0.10 to 0.28 s |
| Read calls | 2.0 million | 580 to 670 |
| Peak resident memory, of 8 GiB | 1.4 to 1.6 GB | 1.7 to 1.9 GB |

On a 32-core virtual machine, `experiments/restart-and-rebuild/measure.py restart` has 1.9 million entries in 1 GiB, in a memory file system.
Three alternating runs took 7.3 to 8.8 s before and 2.8 to 3.0 s after. The longest wait for the loop fell from 3.2 to 3.9 s to at most 0.13 s.

Applying is now 45% of the CPU time. The parallel scan and the limit per pass were not measured alone, and these runs do not reach the limit on entries.

## A livelock

At first, taking an entry also cleared its mark, so that a second follower got its own task. Any other read between the task and the append then made the leader
prefetch again, for ever. 600 seeds missed that, and 2,000 found it. The mark now stays, so a second reader takes the entry from the page cache, on the loop.

## A test that passed by its seed

The new order of reads made `TestEquallySlowFlushesCauseNoSeriesOfTransfers` fail. I first blamed the checkpoints by entry count, but
the unchanged code failed it on 4 of 12 seeds too. Nodes restricted themselves just when their peers' peak delays expired, because the pauses
recurred less often than those were remembered. A disk delay now remains a reference for eight times its length, and 1 of 12 seeds fails.
