# Splits and leadership transfers

Leaderships now [follow capacity and latency](leader-share.md), and [shards merge](merges.md).

## Problem

A new cluster has one shard, and must use all nodes within seconds. But each busy shard adds a log entry
to every batch, and shards never merge, so a fixed request rate per shard is wrong for all but one load.

## Choice

Thresholds are relative to the mean node, and a shard splits only when transfers cannot balance. Five
nodes settle on 11 to 13 shards, and 30 nodes on 68 to 78.

Nodes decide from figures that are a second old, so several would pick the same idle peer. A transfer is
therefore an offer, which the peer accepts against its own current load.

## What failed

- A stuck node split its busiest shard, above 1.15 times the mean. The halves were often too large for any
  peer, and `grow` failed with a leader load of 1.2503 against a limit of 1.25. Splitting the least busy
  divisible shard, above 1.12, with the margin a maximum and no longer a sum, gave 1.14 and 1.12. The
  changes were not measured apart.
- The median of the requests' first keys can lie between a channel's message rows and its index rows,
  which makes every write of that channel a two-phase commit. Samples now hold each request's lowest and
  highest key. Splits for the balance of bytes had the same defect, found only on 120 machines.
- Overloaded nodes missed heartbeats, lost their leaderships, looked idle and were given them back. A node
  now gets none for 10 seconds after any change of its liveness.
- Ascending keys put all load on the upper half of every split. Such splits back off; a minute of them
  leaves at most 8 shards.

## Pauses that balancing caused

In steady state at 250,000 rows/s, the write p99 of one second in 30 was 150 to 300 ms. Two causes were balancing:

- A split flushed the shard's whole write buffer, about 100 MiB, while the shard served nothing. The replicas now
  checkpoint up to three times first.
- The first read on a new leader indexed the write buffer, for up to 140 ms. A node now does that before it accepts
  an offer.

The later split exposed a bug: the parent's first measurement included its requests from before the split. A split of
ascending keys then looked effective, and did not back off.

## The key of a split

A split by load takes a short key near the middle of the sampled requests. It avoids a key that would divide many batches, such as one
between a channel's message and index rows. It also avoids a key that has all recent requests on one side, as with ascending keys.
