# A cross-shard commit in one round

## Problem

A write across shards took 1.6 times a plain write on loopback, and 1.9 times on separate machines. The target is 1.5. Its two log rounds also
[close all batches early](arrival-driven-cycles.md), which doubles a node's syncs at the default share of 1%. One parallel round might remove both costs.

**Decision: it is safe, but not built.** It saves at most 3% of the CPU and makes reads wait. Giving a rare `Prepare` its own entry meets the target for the median on loopback instead, and [reaches 1.6 on machines](waits-without-a-gain.md#what-each-change-gains-at-fleet-rate).

## The protocol

The write is committed once every part is prepared, at the first timestamp with its residue above all first prepare timestamps. The home leader makes that timestamp the floor of all
the write's shards, its own too, and answers. It logs the `Decide` later.

[The model](../experiments/one-round-commit) has one write on up to three shards, three home leaders, a lost entry with a retry, a split, elections, a delayed discard, and a write of another client.
In each state it checks what a read, a put or a purge's cutoff would return. It visits 2.5 million states of one round and 1.8 million of the present two, and finds no violation in either.
It omits residues, merges, preconditions and recovery.

| Broken variant of one round | Shortest counterexample |
|---|---|
| **A home read passes the undecided write,** as today | The read's timestamp is the home part's, and so is the commit's. The read has omitted a write at its own timestamp |
| **The home leader promises a participant to commit above a read,** as today | Its successor knows no promise, and must take the timestamp that the old leader might have answered |
| **A successor aborts after a timeout,** as today | The deposed leader has answered the client |
| It aborts for a missing part, and logs no refusal there | The old leader's `Prepare` arrives later, and it answers |
| Its probe does not renew the part | The discard of an earlier attempt removes the part after the commit |
| The timestamp follows a repeated `Prepare` | Two leaders choose different ones |
| A participant resolves before the `Decide` | A successor finds no part, and aborts |
| No floor on a participant, on the home shard, on a quorum, or on the child of a split | A purge that follows the answer has a lower cutoff, and the write survives it |
| A split before the write's entry adds no participant | The write lacks a part |

Five variants of the two rounds fail too. The first three rows are the price of one round: **every read of a prepared key waits for a logged decision,** and after an election it waits for as long as any participant is down.

## Measurement

[A prototype](../experiments/one-round-commit/policies.patch) has the path without faults. It closes no batch early, and a blocked read makes the `Decide` urgent.
The policies alternated each second on a quiet 32-core EPYC virtual machine, with five or six samples of 0.73 s each. Equal policies differ by up to 4% in CPU, and one stall doubles a p99, so reads also show their p95.

| Load | Policy | Server cores | Plain write p50 / p99 | Across shards p50 | Read p95; p99 | Blocked reads per node and second |
|---|---|---|---|---|---|---|
| `fleet-rate`, 12 nodes, primaries | Two rounds, twice | 3.64; 3.51 | 8.9 / 21.5; 8.4 / 21.0 | 13.9; 13.0 | 8.2; 12.5, and 7.5; 12.3 | 0 |
| | One round | 3.47 | 11.8 / 22.1 | 16.9 | 7.3; 10.6 | 9 |
| The same, spread | Two rounds, twice | 3.66; 3.54 | 10.9 / 26.7; 10.8 / 39.6 | 16.7; 16.5 | 8.5; 17.0, and 8.2; 29.6 | 0 |
| | One round | 3.54 | 12.2 / 22.5 | 18.3 | 7.6; 10.0 | 11 |
| `fleet-peak` | Two rounds, twice | 8.94; 9.10 | 11.9 / 27.4; 11.8 / 25.3 | 17.7; 17.8 | 10.7; 18.7, and 10.4; 13.7 | 1 |
| | One round | 9.05 | 15.9 / 28.4 | 19.9 | 10.7; 14.3 | **122**, or 1.2% |
| 25% across shards | Two rounds | 5.21 | 8.4 / 26.3 | 18.0 | 8.7; 11.3 | 1 |
| | One round | 5.06 | 15.2 / 30.9 | 21.2 | 10.9; **22.1** | 257 |
| | One round, with early batches | 5.52 | 10.3 / 23.2 | 15.9 | 10.5; **16.9** | 191 |
| 100%, nine nodes | Two rounds | 5.40 | | 16.2 | 9.7; 13.7 | 2 |
| | One round | 5.38 | | 17.5 | 15.0; **28.5** | 446 |

"Plain write" counts all writes. The poll of the home shard's floors and the urgent decisions use up what the batches save. The share of blocked reads grows with the cluster's rate on each channel, so 120 machines would have about
ten times that of the first rows. The checker found 47 violations in the run at 100%, which had eight leader transfers, and the prototype survives none. They were not traced further. A repetition with one transfer had no violation, nor had the real protocol with eleven.

## What was built instead

All nodes tick at the same time, so a `Prepare` arrives just after its leader's tick, and waited for nearly all of the next. A rare one now closes its own shard's batch at once.
Its answer usually finds the write still batched, so the home shard logs the write and its `Decide` in one entry.

| Policy in the same runs; write p50 / p99; across shards p50; cores | Primaries | Spread | 25% |
|---|---|---|---|
| Each step closes all batches at the next tick, as before | 8.7 / 21.3; 13.5; 3.57 | 10.9 / 22 to 40; 16.6; 3.60 | 8.4 / 26.3; 18.0; 5.21 |
| No step does | 12.3 / 30.3; 28.4; 3.39 | 12.5 / 25.4; 31.1; 3.52 | 16.0 / 41.6; 32.7; 4.34 |
| Only a `Prepare` does | 10.0 / 22.1; 18.1; 3.49 | 11.6 / 23.0; 21.9; 3.57 | 9.1 / 28.2; 18.7; 5.22 |
| **A `Prepare` has its own entry, and a `Decide` closes all batches** | 9.3 / 20.4; 10.5; 3.51 | 11.3 / 22.0; 12.1; 3.59 | Not run |
| Both have their own entries | 11.5 / 24.6; 7.6; 3.50 | 11.8 / 22.1; 8.8; 3.61 | 11.0 / 22.9; 13.3; 5.69 |
| No step does, and batches are a half or a third shorter | 7.9 / 19.1; 17.6; 3.66 | 9.8 / 21.3; 24.1; 3.67 | Not run |

A write across shards now takes **1.1 times** a plain one on loopback, at equal CPU, and the plain median is 0.5 ms higher. Own entries cost 9% at 25%, so a node whose `Prepare` commands
are under 6 ms apart on average batches them as before. The ratio there stays 2.1.

## Interactions

Only the time at which a `Prepare` is logged changes, and conditional writes already had such entries. `TestRarePrepareWaitsForNoTick` and `TestStepsOfPlainCrossShardWritesShareEntries` cover
the two cases, and a third of the simulation's seeds batch. No message or command has changed.

## Wrong guesses

- I expected one round to save the 5% that early batches cost.
- I expected syncs to be the cost of early batches. Twice the syncs for single shards cost 3%, and fewer syncs for all 24 shards of a primary cost 7%: the entries cost more than the syncs.
