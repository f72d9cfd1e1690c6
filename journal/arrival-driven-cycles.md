# One long tick instead of a short one at each hop

## Problem

On separate machines a read took 4.3 echoes and a write 7, against targets of 3 and 4.9. A node with 4,000 requests per second woke only every 2 ms, so a confirmation waited for the follower's tick and
for the leader's, and a commit also for the end of each sync. A confirmation took 5.8 ms at a round trip of 2.3, and a commit 7.9 ms at a limit of 3.2.
A [write across shards](cross-shard-cost.md) also waited for two batches, and took 35 ms.

**The question for separate machines:** what do those waits save, and can one longer tick pay for removing them? Loopback has one clock and no round trip, so its staggered ticks already answer within one.

## Decision

| Change | Rule |
|---|---|
| Immediate slots | From 3,000 to 40,000 requests per second, a packet or a finished sync starts a cycle at once, eight times in a tick. Further ones are a quarter of a tick apart. |
| Longer ticks | Clients are read every 5 ms, and every 3.5 ms from 9,000 requests per second. Batches are 15 and 14 ms apart. |
| One sync per batch | All nodes tick at the same wall time. A batch's sync waits for the replies to that tick's confirmations, which follow the neighbors' batches, or for half a tick. |
| Expedited steps | A `Prepare` or `Decide` makes the next tick a batch. It used to take three of them, and a read. |
| A direct poll | The home leader polls the participant's floors itself. The delegated poll waited for a tick and took two round trips. |
| One entry for a write and its `Decide` | If the participants answer while the write still waits for its batch, the `Decide` joins it. |

## Method

[Policies alternated each second](../experiments/arrival-driven-cycles) in one run of `fleet-rate`, with 8 shards per node and no flushes. Each has 5 to 9 samples of 0.73 s.
Equal policies differ by about 2% in CPU and by 20% in their p99, and one stall can double a p99. Latencies are the median generator's p50 / p99 in ms.
A policy is its tick and batch in ms. "Steps" are the expedited steps with the direct poll. No policy has the last change of the table above, which was not measured alone.

## 21 machines

| Spread cells; an echo took 2.3 / 10.5 | Server cores | Read | Write | Across shards | Cycles; packets; syncs per node and second |
|---|---|---|---|---|---|
| 2 / 8, as before | 6.44 | 9.6 / 25.6 | 16.4 / 35.8 | 35.6 | 506; 1,450; 244 |
| 2 / 8, steps | 6.50 | 9.7 / 20.5 | 16.0 / 31.1 | 28.9 | 498; 1,506; 260 |
| 5 / 10, immediate | 6.49 | 9.0 / 21.8 | 14.2 / 32.9 | 33.0 | 1,415; 1,435; 242 |
| The same with five slots | 6.41 | 9.5 / 20.3 | 15.1 / 31.8 | 34.7 | 1,186; 1,373; 229 |
| The same with eight, and no hedges | 6.41 | 9.0 / 21.0 | 14.3 / 34.6 | 32.9 | 1,387; 1,345; 228 |
| **5 / 10, immediate, steps** | 6.62 | 8.9 / 18.6 | 13.6 / 26.8 | 25.8 | 1,465; 1,493; 271 |
| 4 / 12, immediate, steps | 6.78 | 8.1 / 22.6 | 13.7 / 31.2 | 23.9 | 1,651; 1,701; 277 |
| 4 / 4, immediate | 7.57 | 8.6 / 18.2 | 11.2 / 25.3 | 26.9 | 1,769; 1,927; 375 |

| Mostly primaries; 2.2 / 7.1 | Server cores | Read | Write | Across shards |
|---|---|---|---|---|
| 3 / 9, as before | 5.53 | 10.9 / 21.3 | 16.5 / 34.2 | 38.6 |
| 3 / 9, steps | 5.68 | 11.0 / 22.2 | 15.6 / 31.0 | 30.8 |
| 3 / 9, immediate | 5.63 | 9.1 / 19.4 | 13.8 / 29.4 | 32.8 |
| 4 / 12, immediate | 5.39 | 9.6 / 17.7 | 15.5 / 29.0 | 36.0 |
| **4 / 12, immediate, steps** | 5.62 | 9.7 / 19.3 | 13.6 / 26.9 | 26.2 |
| 5 / 10, immediate, steps | 5.52 | 10.7 / 20.7 | 13.9 / 27.5 | 28.2 |

At three times the rate, 4 / 12 with both changes took 12.3 cores against 11.9, and a write 24.8 / 54.7 against 27.0 / 58.0. Reads were equal.
The bold rows are the measured policies nearest to the defaults, whose batches were then lengthened to save CPU on one machine. **The defaults themselves have not run here.**

**Hedges cost about 1%,** with 6% of the peers' packets. [The earlier 7%](fastest-followers.md#options) was measured while 12% of the batches were hedged.

## One machine

18 nodes ran on a 32-core virtual machine. Each figure is the median of three runs.

| Primaries | Server cores | Read | Write | Across shards | Syncs |
|---|---|---|---|---|---|
| 3 / 9, with [lazy appends that start a sync](bugs/lazy-appends-start-a-sync.md) | 3.94 | 4.0 / 10.3 | 10.2 / 21.6 | 21.2 | 147 |
| 3 / 9 | 3.85 | 3.9 / 7.8 | 10.1 / 17.3 | 21.3 | 129 |
| With the direct poll | 3.95 | 4.0 / 8.1 | 10.1 / 17.5 | 20.1 | 130 |
| With expedited steps | 3.99 | 4.0 / 8.3 | 8.7 / 16.9 | 15.7 | 183 |
| With immediate slots | 4.05 | 3.6 / 7.1 | 8.3 / 15.5 | 19.5 | 131 |
| **3.5 / 14, six immediate slots, steps** | 3.97 | 4.0 / 7.4 | 7.6 / 18.2 | 12.4 | 156 |

| Cells forced to spread | Server cores | Read | Write | Across shards | Syncs |
|---|---|---|---|---|---|
| 2 / 8, with those lazy appends | 4.50 | 4.4 / 7.9 | 11.0 / 17.8 | 20.8 | 148 |
| 2 / 8 | 4.37 | 4.3 / 12.3 | 11.0 / 22.8 | 20.8 | 135 |
| 5 / 10, immediate | 4.79 | 4.7 / 8.7 | 9.4 / 17.9 | 25.4 | 113 |
| The same, and a sync that does not wait | 4.90 | 4.7 / 8.9 | 9.1 / 17.9 | 25.3 | 170 |
| 5 / 10, immediate, steps | 4.89 | 4.7 / 8.7 | 8.4 / 16.4 | 15.9 | 165 |
| **5 / 15, immediate, steps** | 4.63 | 4.7 / 8.6 | 9.9 / 20.2 | 16.3 | 156 |

So the fix of the lazy appends saves 2 to 3%, and **the lower latency costs 3% with primaries and 6% without.** The second row's p99 was high in all three runs; its cause was not traced.

Whole builds then alternated three times with flushes, for 7 s each. The new one had 4 / 12. The host was busier during the first two old runs, so only the third pair compares CPU.

| Rows/s per core; write; read | Before | After |
|---|---|---|
| `fleet-rate`, 18 nodes | 11,941; 11.1 / 23.2; 4.6 / 12.4 | 14,923; 8.0 / 18.2; 4.5 / 9.6 |
| | 12,967; 10.8 / 21.9; 4.4 / 11.2 | 14,999; 8.0 / 18.4; 4.5 / 9.9 |
| | 16,284; 10.3 / 21.3; 4.0 / 9.3 | 15,600; 7.8 / 19.2; 4.4 / 10.3 |
| `fleet-peak` | 18,199; 15.3 / 37.1; 7.2 / 25.1 | 20,607; 12.2 / 25.2; 5.8 / 14.5 |
| | 22,603; 14.0 / 29.4; 6.5 / 16.4 | 24,699; 10.2 / 23.6; 5.5 / 13.6 |
| | 25,019; 12.5 / 25.7; 5.8 / 13.6 | 24,110; 10.5 / 23.6; 5.5 / 14.0 |
| 25% across shards | 9,440; 11.2 / 29.1; 5.6 / 12.0 | 8,971; 8.5 / 25.9; 5.1 / 11.4 |
| | 8,741; 12.5 / 31.1; 6.0 / 12.5 | 9,225; 8.3 / 26.1; 5.0 / 12.1 |
| | 9,885; 10.6 / 27.7; 5.3 / 11.3 | 9,647; 8.1 / 24.7; 4.9 / 10.8 |
| 100%, three runs | Not run | 5,435 to 6,265; 19 / 35 to 41; 5.2 / 14 to 17 |

The read p99 of `fleet-rate` had no room below its limit, hence 3.5 / 14. Three more rounds of 10 s compared those defaults, with a few unrelated commits. The host was busy during the first old run, whose cells spread.

| Rows/s per core; write; read | Before | After |
|---|---|---|
| `fleet-rate`, 18 nodes, with flushes | 10,721; 12.2 / 25.3; 5.5 / 14.4 | 15,208; 8.1 / 19.1; 4.2 / 9.3 |
| | 16,494; 10.2 / 19.7; 4.0 / 9.4 | 16,561; 7.7 / 18.4; 3.9 / 8.4 |
| | 16,414; 10.2 / 20.0; 4.0 / 9.2 | 16,450; 7.7 / 18.6; 3.9 / 8.5 |
| `light` | 7,234; 3.4 / 6.1; 1.3 / 2.6 | 7,394; 3.4 / **14.1**; 1.3 / 5.6 |
| | 7,837; 5.6 / 12.7; 2.1 / 4.7 | 7,300; 3.4 / 6.3; 1.3 / 2.4 |
| | 7,124; 3.3 / 6.3; 1.3 / 2.5 | 7,504; 3.7 / **16.1**; 1.4 / 6.0 |

**In the two quiet pairs the CPU is equal, a write's median is 24% lower, and the p99s are 7 and 9% lower.** A node of `light` is near 3,000 requests per second, and the high p99s are probably those of
one that crosses that rate. The step there is now larger.

## Not kept: ticks that follow the neighbors

A prototype ticked when a neighbor's request arrived in the second half of its interval, closed its batch with a neighbor's, and then moved its next tick ahead by half a round trip. It needs no clock.

| 12 machines, 5 / 10, immediate; two runs | Server cores | Read | Write | Syncs |
|---|---|---|---|---|
| Unrelated phases | 3.65; 3.61 | 8.4; 8.3 | 12.4; 12.3 | 344; 334 |
| Joining a neighbor's tick | 3.60; 3.66 | 8.0; 8.5 | 11.7; 12.0 | 264; 293 |
| And moving ahead | 3.60; 3.55 | 7.9; 8.2 | 11.9; 12.4 | 217; 202 |

That saves 2%, and only where clocks differ. Jitter made a fifth of the ticks early, and at three times the rate it raised ticks of 3 ms from 333 to 382 a second. It also needs two calls from the replicas into the loop.

## Not built: one parallel round

The commit timestamp would be the highest of the prepare timestamps, so the home shard could promise no read a later commit, and could install nothing until a second entry.
Its reads would wait from the write's entry until that one. A policy imposed that wait on today's protocol. With 1% across shards on 18 nodes it did not show. With 25% on 21 machines,
the 95th percentile of a read rose from 31-34 ms to 41, in one run. The share of waiting reads grows with the cluster's rate on a channel, and [once set the p99](reads-and-prepared-writes.md) at 250,000 rows/s.
The round would save about 5 of 25 ms, because the floor poll must then follow it. It has since been [modelled and measured](one-round-commit.md).

## Interactions

Pacing decides no answer. Only the `Decide` in its write's entry changes an order in the log.

| With | Test or reason |
|---|---|
| Cross-shard writes | `TestAwaitedStepsWaitOnlyForATick`, `TestDecisionJoinsTheBatchOfItsWrite`. A third of the seeds batch. |
| Retries | A `Decide` is refused while its write is in an unapplied entry, because a retry with other parts could get between them. `TestDecisionIsRefusedWhileItsWriteIsInAnUnappliedEntry` |
| Splits, merges, moves | A `Decide` still names the generation of its `Prepare` commands. If the shard refuses the write, it decides nothing. |
| Purges, cutoffs, seals, holds, loads, undo, roles | Their steps are not batched. Their calls between nodes now wait for no tick. |
| Erasure, feeds, backups | The two commands keep their timestamps, and could already be applied together. |
| Recovery, old and full disks | A held sync acknowledges nothing. `TestExpeditedBatchRunsWithTheNextTickAndItsSyncWaitsForTheReads` |
| Mixed releases | No message or command has changed. A node of 0.13.0 applies both commands of the entry. |

## What stands in the way

| Target | Measured | State |
|---|---|---|
| A read within 3 / 1.7 echoes | 3.9 / 1.8 spread, 4.3 / 2.7 with primaries | **Missed** |
| A write within 4.9 / 2.3 | 5.9 / 2.6, and 6.1 / 3.8 | **Missed.** Batches of 4 ms reach 4.8 / 2.4 for 18% more CPU |
| Across shards, 1.5 times a plain write | 1.9 on machines, 1.6 on loopback; 2.2 and 2.1 before | **Missed** |
| 1.2 and 2.5 times the CPU with 25% and 100% across shards | 1.6 and 2.7, where the default has primaries and those loads spread the cells | **Missed** |

- **Latency is bought with events.** A fit over eight policies on one machine gives about 35 µs for a cycle, 25 for a packet and 130 for a sync. Bare, a read through a leader takes 2.4 echoes, which leaves a tick of 2.5 ms for the target.
  Ticks of 3 ms with batches of 6 reached 3.5 echoes, for 21% more CPU. `--cycle-interval` selects such a point.
- **A write across shards has no large cost.** In the difference of two profiles, the log's writes have 5%, sends 4%, and no other function over 2.5%.
- **Raft itself is now small.** With 8 shards per node, proposing and sending take 2.4% of a profile, and handling messages 2.4%. Peers' system calls take 6%, syncs 6.5% and sleeps 6%.

## Wrong guesses

- I expected longer ticks to pay for the wake-ups on loopback too. At equal CPU, they need 6 ms, and the read p99 then reaches its limit. Staggered ticks are nearly ideal without a round trip.
- On an overloaded machine, immediate slots seemed free, because its cores never halt.
- Sleeping briefly after each cycle, to merge arrivals, cost as much as it saved: an early timer is a second wake-up.
- A `Prepare` that closed the batch at once, with the neighbors joining, brought a write across shards to 1.2 times a plain one on loopback, for 11 to 15% more CPU.
