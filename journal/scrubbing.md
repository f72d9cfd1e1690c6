# Reading tables that nothing else reads

## Problem

Checksums were verified only by reads and compactions. Followers serve no reads, and a table without garbage is never rewritten. Corruption
on four of a cold shard's five replicas could therefore stay unnoticed for years, while the fault model allows two. `tidemark verify` finds it,
but only if an operator runs it.

## Options

| Option | Why not |
|---|---|
| Schedule `verify` inside the cluster | It merges and hashes every row on all five replicas at one timestamp, and fails when that leaves the history |
| Rewrite old tables | It writes what only needs reading |
| One task for each table | A task holds its tables, which delays erasure, and one of the background workers |
| **4 MiB of entries for each task, paced to a week** | Chosen. For 375 GB that is 0.6 MB/s from the disk, by calculation. |

The position is not stored. A restarted node derives its first shard from the clock, so restarts do not starve the later shards.
A shard with one replica is left alone: finding corruption would stop it, and no peer could rebuild it.

The first version passed a read error on like a compaction's, which stops the node. A review showed that one unreadable sector would then stop
it again after every restart. Treating the first `EIO` as corruption is worse: an outage of shared storage would discard replicas on many nodes at once.
