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

## Interactions

| With | Test or reason |
|---|---|
| Elections, old disks, recovery | A leader that gets no confirmation discards the response: `TestReadExecutesDuringItsConfirmationAndIsAnsweredOnlyAfterIt`. 1,500 seeds and the tests of `store` and `coordinator` also ran with early reads in every cycle, and showed no wrong answer |
| Cross-shard writes, suspended commits, purges, cutoffs, seals, holds, loads, undo | The early attempt passes the same conditions as any latest read. Without them, the seeds find stale reads from seed 5 on |
| Splits, merges, moves | A refusal is not held. A replica that has closed or frozen since then refuses the read |
| Roles | The guard still runs with the response, on the state of that moment |
| Erasure, feeds, backups, restores, full disks | A held response is in memory only. A leader executes nothing early while a round is 10 ms old, which bounds them |
| Mixed releases | No message has changed. A held sync acknowledges nothing |

## Questions for separate machines

1. What does each change gain at a real round trip, and with clocks that differ? Does a tick grid on the median clock share more syncs?
2. [120 machines](time-table-120-machines.md) had a higher read p99 than with 0.13.0, in one run each. Do the primaries cause that?
