# Reads that wait for prepared writes

## Problem

At 250,000 rows/s the per-second read p99 was 14 to 18 ms with 1% of writes crossing shards, and 6 to
9 ms with none. A read waits while an overlapping write is prepared, which lasts two log rounds. With
6,000 tenants the chance that a read and a write pick the same channel is 0.1%; at 1,250 cross-shard
writes per second and 12 ms each, 1.6% of reads wait. That is just enough to set the 99th percentile.

## Options

| Option | Result |
|---|---|
| Read below the oldest prepared timestamp | Wrong: it misses later acknowledged writes in the span. |
| Prepare at a future timestamp, so that earlier reads need not wait | Wrong for latest reads: one read sees the write on shard A and a later one misses it on B. It also drags the clocks forward. |
| Ask the home shard whether the write is undecided | Needs a log round on the home shard to be stable, so it saves at most one round. |
| The home shard does not wait for its own undecided writes | Correct: the decision is a later entry of the same log, so its timestamp is above every read served so far. Chosen. |

The message row is on the home shard in half of the cross-shard writes, so by the same estimate 0.8%
of reads still wait. If a split separates a prepared part from its pending record, the part blocks
reads again, like any participant's.

## A collapse on 120 machines

The first run at full load on 120 machines stalled six nodes; one spent minutes inside one cycle of
its loop. Three things combined:

1. The balancer split shards that were large relative to the (still tiny) mean. The middle of a
   shard that holds one hot channel lies between its message rows and its index rows, so all 1,250
   writes per second of that channel became two-phase commits.
2. Nothing bounded a shard's unfinished cross-shard writes.
3. Every apply checked every waiting read against every prepared write. A slower loop meant more of both.

Now a split for balance is skipped if it would divide more than 1 in 16 recent requests; a leader
refuses cross-shard writes beyond 1,024 unfinished ones; and a waiting read remembers the write that
blocks it, and searches again only when that one is resolved. A channel above `--split-size` must
still be split, and then pays for two-phase commit.
