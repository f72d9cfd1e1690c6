# The newest page of a channel of many shards

## Problem

With 500 puts and 500 reads of the newest 50 rows per second, a channel of 32 shards took 3 to 5 times the CPU of one shard, and 9 to 14 log entries for
each put and read. The page lay in one shard. But its caller may continue at its timestamp, so that must cover every acknowledged write of the other 31, and no
write that is sent to them later. The first took a confirmed read on each leader, and the second a log entry on each shard.

## Options

Without a clock, either the reader hears from the unread shards, or their writers hear from the reader's shard.

| Option | Verdict |
|---|---|
| An option for a single page | Existing programs would keep the cost. |
| Check the other shards only for a second page | By then, a write above the timestamp may have been acknowledged before the scan or after it. |
| A quiet shard logs that it will notify the last shard before its next write | Reasoned only. It is the one design whose cost follows only the shards that are read. But a healthy shard would refuse writes and purges while the last one lacks a quorum, which weakens the fault model. |
| **One [floor poll](two-round-commit.md) of all the shards** | Chosen. It takes one message for each node, not each shard, and no entry. |

The poll proposes the current time. Each leader reports its applied and its logged timestamp, and has no write between the second and the floor. So the scan reads
an idle shard at that shard's own timestamp, and reports the highest. The scans of one span that arrive in one cycle share a poll.

A poll syncs a floor record every 200 ms, even on idle shards. On full disks that spent the [log budget](bugs/full-leader-cannot-restart.md), and the scans then failed.
A node with a budget therefore refuses the polls of scans, and syncs no floor that it has merely heard of.

## Result

`BenchmarkSplitChannel` on a 32-core virtual machine with a busy host, in three alternating runs. Cells are µs of server CPU for each put and read.

| Callers | One shard | 32 shards before | 32 shards after | After, over one shard in the same run |
|---|---|---|---|---|
| 1 | 1,100-1,280 | 6,390-7,580 | 1,640-1,940 | 1.5-1.7 |
| 64 | 94-118 | 940-980 | 125-152 | 1.3-1.6 |

Without the shared poll, 64 callers had a ratio of 2.7 in one run. The entries are those of the puts alone.

**The target of 1.3 is missed.** A page wakes four peers instead of two, and passes through the coordinator. In a larger cluster, the cost grows with the nodes that
hold the channel, up to three for each shard. That was not measured.
