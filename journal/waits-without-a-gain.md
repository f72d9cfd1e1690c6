# Waits that saved nothing

## Problem

On separate machines a read took 3.8 echoes and a write 6, against targets of 3 and 4.9. Shorter ticks [reach them for a fifth more CPU](arrival-driven-cycles.md#what-stands-in-the-way), so the question was which waits save none.
`fleet-peak` also missed its read p99 of 10 ms, and `light` had a write p99 of 14 ms in some runs and 6 in others.

## Changes

| Change | Rule |
|---|---|
| Early reads | A loop that is not busy executes a small latest read once its confirmation request has left, and holds the response until the replies arrive. It slept meanwhile |
| A shorter hold of the sync | A batch's sync waits only for a neighbor that leads, and whose packet of this tick is due. It waited for the replies to its own confirmations, half a round trip later, and on a primary for nothing |
| Hysteresis of 6% between paces | It was a sixth, so after a preload a node of `light` with a quarter of the requests kept its ticks of 5 ms |

**An early read is linearizable for the same reasons as a late one.** Its state includes the commit index at the start of its round, and that round follows its arrival. Nothing needs the replies to precede the execution,
so the model of `readindex` is unchanged. A read that would wait, lacks a block or fails runs after its confirmation, as before.

## Method

[Policies alternated each second](../experiments/waits-without-a-gain) in one run, with 5 to 10 samples of 0.73 s each. Equal policies differ by about 2% in CPU and by 1 ms or a tenth in their p99. Pairs are p50 / p99 in ms.
"Loopback" is a quiet 32-core EPYC virtual machine. "Machines" are 48 four-core servers and 40 generators on shared hosts, with mutual TLS and an echo of 2.5 / 10 to 16; their figures are the median generator's.

The questions for the machines were what each change gains at a real round trip, and whether [the primaries](room-for-a-burst.md#any-peers-stolen-time-counts) cause the higher read p99 of 120 machines.
No checker found a violation. One call failed in the run of spread cells, with a cutoff timeout. One further run on loopback is omitted, because its host took a third of the time and its backlog reached 14 s.

## What each change gains at `fleet-rate`

"Own entry" is that of [a rare `Prepare`](one-round-commit.md#what-was-built-instead).

| Place | Policy | Server cores | Read | Write | Across shards, p50 |
|---|---|---|---|---|---|
| Loopback, 9 nodes, primaries | **All, twice** | 2.19; 2.23 | 3.7 / 9.6; 3.7 / 9.5 | 8.3 / 19.0; 8.3 / 18.9 | 8.6; 8.7 |
| | No early reads | 2.28 | 3.8 / **8.6** | 8.3 / 18.6 | 8.8 |
| | The former hold | 2.21 | 3.7 / 9.8 | 8.7 / 19.2 | 9.0 |
| | No own entry | 2.24 | 3.7 / 9.9 | 7.5 / 19.1 | 11.8 |
| | None | 2.28 | 3.8 / **9.0** | 7.7 / 18.5 | 12.2 |
| Loopback, spread | **All, twice** | 2.33; 2.29 | 4.2 / 9.3; 4.1 / 8.5 | 9.9 / 19.7; 9.8 / 19.2 | 10.6; 10.5 |
| | None | 2.34 | 4.3 / 9.0 | 9.8 / 20.8 | 15.7 |
| Loopback, 12 nodes, primaries; a later build | **All, twice** | 3.20; 3.13 | 4.0 / 9.7; 4.0 / 9.8 | 8.6 / 19.1; 8.6 / 19.5 | 9.1; 8.9 |
| | No early reads, twice | 3.26; 3.22 | 4.1 / 10.0; 4.1 / 9.2 | 8.5 / 19.9; 8.6 / 18.9 | 9.0; 9.0 |
| Machines, spread | **All, twice** | 18.2; 18.1 | 9.5 / 24.6; 9.4 / 25.3 | 16.5 / 34.2; 16.5 / 35.8 | 25.9; 26.2 |
| | No early reads | 17.9 | 9.6 / 25.0 | 16.5 / 34.1 | 25.8 |
| | The former hold | 17.9 | 9.4 / 22.0 | 16.7 / 33.1 | 26.8 |
| | No own entry | 18.1 | 9.4 / 23.6 | 16.0 / 34.1 | 28.7 |
| | None | 18.1 | 9.6 / 24.9 | 16.2 / 34.8 | 29.7 |
| Machines, primaries | **All** | 15.4 | 12.7 / **34.8** | 18.7 / 43.1 | 33.0 |
| | No early reads | 15.4 | 13.1 / 31.1 | 18.8 / 39.5 | 33.9 |
| | None | 15.5 | 13.1 / 30.5 | 17.9 / 39.2 | 35.4 |

- **Early reads save 2 to 3% of the CPU with primaries on loopback,** and 0.1 to 0.4 ms everywhere. A primary's read p99 was higher with them in two of three runs, and equal in the last.
  The execution had counted as latency of the confirmation, which put the hedge delay above a tick. The later runs leave it out, but a policy that still counted it had 9.0 ms, so that cause is unproven.
- **The shorter hold saves 0.2 to 0.4 ms** of a write. **The own entry gives that back:** fewer batches close early, so a plain write takes 0.5 to 0.8 ms longer.
- The hysteresis was not measured. In four runs of `light` the busiest node had 2,000 to 2,550 requests per second, and the former band began at 2,500. A node above 3,000 still has the long ticks.

## Not kept

| Policy | Result |
|---|---|
| Ticks on the peers' median clock. The median node's was 2.7 ms off | Machines: 198 syncs a second instead of 273, with equal CPU and latency |
| 16 immediate slots | Machines: 0.3 ms less for a write, and 2% more CPU |
| A hedge 1.5 ms sooner | A read p99 of 8.9 and 8.8 against 9.0 to 10.0 on loopback, and 23.3 against 24.6 and 25.3 on machines, at equal CPU. Each is within the noise, but all agree: **the next thing to measure** |
| No hedges | Equal CPU on loopback, at both rates |
| Responses to writes wait for the next reads | Equal CPU, and 2 to 3.5 ms more for a write |
| Sending to peers before applies and reads | Equal |
| Rarer measurements of the unpaced rate | Not built. They cost a primary 0.5%, by a policy that measured every second |

## `fleet-peak`

A spread node there uses one core, and delegates in nearly every cycle. Replication is a small part of it. In a profile of five nodes, clients' system calls took 26%, reads 12%, applies 10%, flushes 6%, peers' packets and Raft 8%, and log writes 1.5%.
Another 14% was the first touch of a heap that was still growing, so short runs overstate the cost. No entry is compressed twice. Each replica decompresses it once, for 0.7% in all.

| Of a read's 5.3 / 12.6 ms, in one policy | p50 / p99 |
|---|---|
| The generator sends late | 0.3 / 3.2 |
| The wait for a tick | 1.75 on average, and up to 3.5 |
| From the tick's due time until the tick starts; the read starts; it is confirmed; it is executed | 0.2 / 2.0; 0.9 / 3.5; 1.9 / 7.0; 2.4 / 8.2 |
| The socket writes | 0.2 / 1.1 |

| Policy, in three runs | Server cores against the default's | Read |
|---|---|---|
| The default | 8.7 to 9.1, and once 10.1 | 5.3 to 5.7 / 12.6 to 18.7 |
| Ticks of 2.5 ms | 4 to 9% more | 4.5 to 5.0 / 11.1 to 19.3 |
| Ticks of 2 ms | 9% more | 4.7 / 13.3 |
| No delegation | 4% less | 7.6 / 19.8 |
| Fewer receive tasks; two or three read tasks per pass | Equal; up to 4% more | 4.9 to 5.7 / 10.6 to 21.9 |
| No flushes, in a run of its own; and no garbage collection | 7.7 to 7.9 | 5.1 / 10.3; 5.0 / 9.8 |
| **Forced primaries,** in a shorter run of its own | 7.7 | 6.0 / 13.0, and writes 9.3 / 18.5 instead of 12 / 26 |

Forced primaries took 2.1 cores each, with a loop that was 66% busy. They would suit large machines, but a four-core machine's primary is already half busy at a fifth of that rate, so the controller was not changed.

## What stands in the way

| Target | State |
|---|---|
| `fleet-peak` within 25 / 10 ms, at 1.55 times | **Missed.** Every hop has a p99 of 2 to 3 ms while 21 of 32 virtual CPUs are busy, and so has the generator alone. Flushes add about 2 ms. No tick length reached 10 ms |
| `fleet-rate` at 1.8 times, and 1.5 on machines | **Missed.** All replication takes 34% of a profile, of which system calls are 10 points and applies 10. No function of Tidemark in it has over 1.5%. Primaries would save 14% on machines, at a higher p99 |
| A read within 3 echoes, a write within 4.9 | **Missed:** 3.9 and 6.8. A bare read through a leader takes 2.4 to 2.7. A round must follow the read, so half a tick remains, and each round costs four packets |
| Across shards within 1.5 times a plain write | **Met on loopback,** at 1.05. **Missed on machines:** 1.6, from 1.8, and at 25%, with 2.1 |
| 1.2 and 2.5 times the CPU with 25% and 100% across shards | **Missed at 25%,** with 1.45 against spread cells; 100% had 2.0, from nine nodes in another run. Neither has changed. Batches that never close early reach 1.2, at a write p99 of 42 ms. No function of the commit has 0.7% |

## Wrong guesses

- I expected the shorter hold to save half a round trip on machines. Their clocks differ, so a neighbor's request rarely met a held sync.
- I expected more processors to shorten the tail of `fleet-peak`. Three more changed nothing.

## Interactions

| With | Test or reason |
|---|---|
| Elections, old disks, recovery | A leader that gets no confirmation discards the response: `TestReadExecutesDuringItsConfirmationAndIsAnsweredOnlyAfterIt`. 1,500 seeds and the tests of `store` and `coordinator` also ran with early reads in every cycle, and showed no wrong answer |
| Cross-shard writes, suspended commits, purges, cutoffs, seals, holds, loads, undo | The early attempt passes the same conditions as any latest read. Without them, the seeds find stale reads from seed 5 on |
| Splits, merges, moves | A refusal is not held. A replica that has closed or frozen since then refuses the read |
| Roles | The guard still runs with the response, on the state of that moment |
| Erasure, feeds, backups, restores, full disks | A held response is in memory only. A leader executes nothing early while a round is 10 ms old, which bounds them |
| Mixed releases | No message has changed. A held sync acknowledges nothing |
