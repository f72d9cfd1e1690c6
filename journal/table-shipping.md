# Compaction on every replica, or shipping the leader's tables

`experiments/table-shipping` builds one shard of the main job, with 30% of its channels expired, and runs its erasure compaction
(198 MiB of output). It then sends the output to four receivers over loopback, which checksum, write and sync it. CPU time
over five replicas, in ns per output byte, for three runs:

| Design | Runs | Median |
|---|---|---|
| Each replica compacts (five times the one measured) | 22.7, 25.3, 29.3 | 25.3 |
| The leader compacts and ships | 10.7, 11.4, 12.5 | 11.4 |
| The same, with TLS | 15.0, 15.5, 15.9 | 15.5 |

Shipping saves 55% of the compaction CPU, or 39% with TLS. Compaction was 9% of a node's CPU when this was measured, so the
saving is 4 to 5% of the total. The prototype flatters shipping: it has no RPC framing, no real network card, and does
not remove the followers' inputs.

It is not built, because:

- It writes the same bytes to every disk, and the disk is the first limit at high rates.
- It adds four times the compaction output to the network: about as much again as the log's replication, uncompressed.
- A follower's tables end at other log indexes than the leader's, since each node flushes by its own memory. Shipping needs
  replicated flush points, or it becomes a snapshot.
- Erasure on a follower would depend on its leader, and one replica's compaction bug or bad memory would reach all five, where
  `verify` could not see it.
