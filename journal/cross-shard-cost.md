# Cheaper writes across shards

The delegated poll and the rule of three steps have [since been replaced](arrival-driven-cycles.md).

## Problem

On 120 machines, 25% of messages across shards cost 1.54 times the default's CPU per row. The default's own 1% cost 6%. The targets were 1.2 times at 25% and 2.5 times
at 100%, and a median within 1.5 times a plain write's.

`perf` on six nodes at 25% found 285 µs for each such write. Applies on five replicas took 88, calls between nodes 40, proposals 22, syncs 20 and packets 25. It allocated 59 KB.
Each write made four urgent entries, each with a sync on three nodes, and ten messages between nodes, which are ten packets in a large fleet.

## Changes

| Change | By itself |
|---|---|
| The write, `Prepare`, `Decide` and `Order` of a plain write join the ordinary batches. `Finish` waits for the shard's next entry, or 50 ms. A read that a part blocks ends those waits | Six nodes: from 350 to 183 syncs per node and second at 25%, and from 211 to 175 at 1%. From 103 to 93 µs per call at 25%, in single runs |
| A second `Decide` follows the open batch in an entry of its own. It used to close the batch, and each later cross-shard write then logged a bound on its foreign keys | Part of the row above |
| No clone by reflection, no second clip, pooled decoders | Applies took 88 µs per write before and 70 after, in two profiles of different clusters |
| A home leader without a replica of the participant asks only its leader, which runs the [floor poll](two-round-commit.md) for all such requests in its next packets | Two messages between distant nodes instead of six |
| Once three `Prepare` or `Decide` commands wait, the node closes its batches with the next reads | At 25%, in three alternating pairs with 9 ms batches: writes from 11.6 / 27.8 to 7.4 / 20.7 ms, and server cores from 2.88-3.34 to 3.31-3.71. No change at 1% |

A write with a precondition, a counter or a range delete keeps its urgent steps and its direct poll. It excludes other writes of its keys until it has finished, so each wait would lower their throughput.
The post with a counter, which logs 8.7 commands, is thus no cheaper. A write with several participants now waits for its poll before it orders them, which spares each a `Resolve`.

### Lazy followers

A lazy append started a sync of its own on arrival. It now waits up to 20 ms for another one. The leader also released held entries in a phase of the shard, so each
lazy peer got a packet in each of four phases. The phase is now the peer's.

## Results

Twelve nodes at the fleet's rate ran on a quiet 32-core virtual machine, with 12 ms batches, for 6 s, alternating three times. "After" includes [the hedges](fastest-followers.md), but not the last change of the table.

| Shards per node; share | Server cores before | After | Syncs per node and second | Write p50 / p99 before, ms | After |
|---|---|---|---|---|---|
| 8; 1% | 2.41, 2.60, 3.23 | 2.12, 2.23, 2.56 | 264 → 122 | 11.9 / 18.8 | 12.4 / 20.7 |
| 8; 25% | 4.16, 4.21, 5.35 | 2.79, 2.98, 3.18 | 524 → 129 | 10.8 / 22.3 | 14.7 / **36.1** |
| 8; 100% | 5.88, 6.90, 7.67 | 5.21, 5.54, 5.88 | 527 → 389 | 17.8 / 31.9 | 20.2 / 34.1 |
| 75; 1% | 3.18, 3.32, 3.51 | 2.86, 3.06, 3.22 | 276 → 179 | 10.9 / 17.3 | 10.9 / 18.1 |

By the medians, 25% costs 1.34 times the default, down from 1.62, and 100% costs 2.48 times, down from 2.65. The first target is missed, and the second is within the noise of being met.
At 100% the cells spread their leaderships, which makes the batches small again.

**The last change gives back part of that gain: 25% now costs 1.45 times the default,** with a write p99 within its limit of 25 ms. The limit comes before the CPU.
100% was not measured with it. Closing the batches at every second tick would lie between the two, and was not tried.

### Each change alone, on separate machines

The question was whether the delegated poll and the batches are worth their latency at a real round trip. On 21 servers at 82,250 rows/s, with 9 ms batches, [seven policies alternated](../experiments/follower-policies)
in one run for each share. An echo took 2 ms. Policies that should be equal differ by about 2% in CPU, and by up to three times in their p99, so only medians are given.

| Policy | 1%: server cores | All writes; those across shards, ms | 25%: cores | ms |
|---|---|---|---|---|
| **All changes** | 5.05 | 14.5; 34.1 | 7.37 | 16.1; 36.5 |
| A direct poll | 4.96 | 14.5; 31.0 | 7.53 | 17.0; 34.4 |
| Urgent steps and a direct poll, as before | 5.30 | 14.4; **23.2** | 7.69 | 18.1; 32.7 |
| No early batches | 5.04 | 14.6; 34.6 | 6.68 | 19.5; 42.7 |
| `Finish` with the next batch | 5.12 | 14.6; 34.4 | 7.30 | 16.3; 36.9 |
| Lazy appends sync at once | 5.12 | 14.6; 34.4 | 7.24 | 16.0; 36.3 |
| Held entries in the shard's phase | 5.11 | 14.4; 33.8 | 7.18 | 16.1; 36.6 |

- Batched steps save 5% of the default's CPU, and 4% at 25%, or 13% without the early batches. That is much less than on loopback.
- **The median target is missed, and is farther than before:** a write across shards takes 2.35 times a plain one, where urgent steps took 1.6 times.
- The delegated poll costs 2 to 3 ms. It saves 2% at 25%, or 4% of the machines' time with their tunnels, and nothing measurable at 1%. It stays because a larger fleet merges fewer
  packets; that was not measured, and it should go if 120 machines show no gain.
- The last three changes are each within the noise.

## What stands in the way

**CPU.** A write across shards still adds about 170 µs, where 1.2 times permits 70. Its five commands are decoded and applied on five replicas, at 2.8 µs each, and the rest is
spread evenly over calls, proposals and allocations. Logging the write with its `Decide` would save an estimated 12 µs.

**Raft's cost per entry** is as flat. With 75 shards per node, no function of `replica` or `raftlog` has over 1% of a profile, except the prefetch, with 1.8%. An entry then has one command, so the
remedy is the larger shard: the same load takes 2.23 cores instead of 3.06. Only syncs, lazy packets, and a search of the rejoins in each entry (0.6%) were removed.

## Not built: one parallel round

The write would be committed once every part is prepared, at the highest prepare timestamp. This was reasoned; it has since been [modelled and measured](one-round-commit.md).

- The home leader that has answered nobody may still log an abort. A successor may not: it must learn every part's first timestamp, without renewing it, or have a participant log a refusal.
- The timestamp is known only after the round, so the floor poll must follow it instead of overlapping `Decide`. The answer then takes the hop to the participant, a batch, a commit, the hop back and the poll.
  With the stages measured on machines, that is still about 1.75 times a plain write.
- **Reads pay.** No shard can promise a commit above a read any more, and a part cannot be shown before a logged command installs it. Home reads would wait for a whole round again,
  which [once set the read p99](reads-and-prepared-writes.md). Avoiding that needs scans that merge prepared parts, or a timestamp that is chosen ahead of the clocks, which [has failed before](two-round-commit.md#options).

A smaller step is left: stamp a `Decide` on arrival, and send it with the batch. The poll would then overlap that wait.

## Interactions

Batching changes when a command is logged, and not what it does. The delegated poll is the same poll from another node, so neither has a new model.

| With | Test or reason |
|---|---|
| Reads of a prepared key | `TestBlockedReadDoesNotWaitForTheBatchOfAResolution`. A follower's waiting read reaches the leader as a request for a timestamp, which also ends the wait. |
| Preconditions | One that follows a plain write's answer can meet its part for one more batch, and is retried. |
| Cutoffs, clock skew | `TestDelegatedPollOrdersTheCallsAfterAnAnswer`, `TestDelegatedPollNeedsAQuorum`, and the profile `commit-order`. Each test fails for its mutant. |
| Splits, moves, elections, old disks | The leader refuses a delegated poll unless it is ready at the request's generation, and the poll compares terms and rejoins as before. The logged `Order` then serves. |
| Suspended commits | The leader refuses that request alone, so the others in its poll succeed. |
| Merges | `DrainCommands` counts the waiting decisions. The profile `merges` |
| Erasure | The bound on foreign keys needs the previous entry's timestamp, so further decisions follow the batch and never precede it. `TestStepsOfPlainCrossShardWritesShareEntries` |
| Feeds, backups | A part stays unresolved for up to 50 ms and a batch longer. |
| Purges, seals, holds, loads, undo, roles | Their steps are not batched. |
| Full disks | A poll still needs durable floors. `full_disk_test.go` in `coordinator` |
| Recovery | An unsynced lazy append is unacknowledged, and counts for nothing. `TestSeeds` |
| Mixed releases | A node of 0.13.0 ignores `is_batched`. Polls are delegated from cluster version 7. |

## Wrong guesses

- I expected urgent `Prepare` and `Decide` commands to be much faster. With 8 ms batches they saved 2 to 3.5 of 20 ms, and at 25% kept 304 of the 350 syncs.
- The gain at 25% had a price that the CPU figure hid: the write p99 left its limit. Hence the last change.
