# Pacing throttles waiting callers, one node at a time

## Problem

`BenchmarkOperations` alternated three times with 0.13.0 on a quiet 32-core EPYC, for 1.2 s each. One caller was as fast as before, and most calls cost less CPU. But some closed loops were slower:

| Thousands of calls per second | 0.13.0 | `7dbf8579` |
|---|---|---|
| Gets, 256 callers of the Go client | 219; 235; 210 | 142; 69; 187 |
| Pages, the same | 86; 68; 84 | 69; 61; 62 |
| Puts, the same | 91; 97; 100 | 92; 68; 95 |
| Gets, 256 unary gRPC callers | 52; 119; 94 | 71; 70; 74 |
| Range deletes, 64 of those | 12.4; 13.1; 13.3 | 6.3; 12.6; 8.2 |

A node [stays paced](event-loop.md) only while it keeps 80% of its unpaced rate. A trace of each node's windows showed two ways around that rule.

- **A ratchet.** One paced node lowers the rate of all five by about a fifth. The next node measures that as its unpaced rate, and passes too. The total fell from 190,000 to 73,000 within a second, which is 256 calls per tick,
  and stayed there until the common measurement, up to 8 s later. Probably a paced node of 0.13.0 also delayed its neighbors' confirmations, and so failed alone.
- **A light load came first.** A node that was paced at 1,000 requests per second kept that reference when the callers arrived.

## Tried, and withdrawn

[The patch](../experiments/pacing-variants/peak-rate.patch) has two rules.

- The reference is the highest rate of two consecutive unpaced windows. The common measurement lowers it, and so does a fall to a quarter.
- A rise to four times the reference brings the measurement forward to the end of the second.

| Gets of 256 callers, thousands per second; five alternating runs of 3 s | A busy machine | Median | A calmer one | Median |
|---|---|---|---|---|
| 0.13.0 | 158, 108, 140, 210, 215 | 158 | 232, 320, 271, 254, 314 | 271 |
| Without the patch | 91, 143, 241, 105, 72 | 105 | 236, 281, 276, 327, 257 | 276 |
| With it | 98, 151, 185, 271, 206 | 185 | | |
| With a peak that counts only after a failed attempt | | | 155, 300, 272, 243, 143 | 243 |

**I adopted it on the first series, and that was wrong.** I had argued that a steady open load never has two unpaced windows. It has them after each stall, with the backlog's rate, and whenever leaderships move.
The pacer's model then stays unpaced until the common measurement, for up to 8 s. One round on separate machines lacked a third of its ticks, and cost 25% more CPU; it was not traced, but fits that.
The last row repairs the moves in the model, but not the stalls, and shows no gain. The main job ranks higher, so the product has neither rule.

## What stands in the way

**Closed loops of a few hundred callers can still run at a third of their rate for up to 8 s.** A node cannot tell from its own rate whether a neighbor's pacing or the load itself has lowered it.

| Left to try | Why it may work |
|---|---|
| A verdict at a fixed time in a common attempt | All nodes are still paced then. Today the rate recovers as the first ones give up, and the last ones pass. It needs enough requests in 16 ms |
| A node that gives up tells its peers in its heartbeats | They would end their attempts too. One node's stall would then unpace its neighbors |
