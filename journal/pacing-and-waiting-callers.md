# Pacing throttled waiting callers, one node at a time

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

## Changes

- The reference is the highest rate of two consecutive unpaced windows. The common measurement lowers it, and so does a fall to a quarter. A steady open load never has two such windows.
- A rise to four times the reference brings the measurement forward to the end of the second.

| Gets of 256 callers, thousands per second; five alternating runs of 3 s on a busy machine | Median |
|---|---|
| 0.13.0: 158, 108, 140, 210, 215 | 158 |
| Before: 91, 143, 241, 105, 72 | 105 |
| With both changes: 98, 151, 185, 271, 206 | 185 |

The first change alone, with a fall to a half, had 130, 164 and 128: two paced nodes already halve the rate.

## What it costs, and what is left

- After a load has fallen by between a fifth and three quarters while its node was unpaced, the node stays unpaced for up to 8 s. That costs CPU time, and no latency.
- One or two nodes can still outlast a common attempt, because the rate recovers as the others give up. A verdict at a fixed time would end that, but needs enough requests in 16 ms. It was not built.
