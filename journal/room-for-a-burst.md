# How much room a primary needs

The first decision gave every primary room for five times its load. [The present rule](#the-reserve-follows-the-stolen-time) keeps that reserve only on hosts that steal time.

## Problem

With [primaries](leadership-controller.md) at the main job's rate, [21 machines](time-table-0.14.0.md) gained 2 to 10% in rows per core. Their read p99 rose by 1.4 to 2.2 times, and by 2.7 in a burst.
[One machine](time-table-0.14.0-local.md) gained 19% without flushes, and with them it gained nothing and doubled the read p99. The burst and the p99 rank above CPU, so that default was wrong.
The single runs that had chosen it showed 15 to 24%, and too much noise to judge a p99.

## Decision

A primary resigns above a utilization of 40% instead of 75%, because five times the requests take a loop from there to 90%. A candidate must predict under 30% instead of 60%.
At the main job's rate a spread node is about 35% busy, so **every cell is now spread there, and the gain of the primaries is given up.** They remain below about a quarter of that rate.

| Option | Result |
|---|---|
| Keep the limits | The figures above |
| Remove primaries | Not measured. It is the same at this rate, and would give up any gain at light loads, which is not measured either |
| **Room for a fivefold burst** | Below |
| Spread sooner when a host steals time | Not tried. It would not help a burst, or the p99 on quiet hosts |

## 21 machines

The method is that of [the time table](time-table-0.14.0.md#method), on other machines, with 20 measured seconds. Pairs are the median generator's p50 / p99 in ms. No call failed, and no checker found a violation.

| In order | Rows/s per core | Read | Write | Echo | Transfers/s |
|---|---|---|---|---|---|
| **Flushes:** 0.14.0 | 8,344 | 11.3 / 64.3 | 18.8 / 75.3 | 2.54 / 20.8 | 4.7 |
| 0.13.0 | 9,151 | 10.0 / 22.5 | 17.2 / 35.1 | 2.28 / 11.0 | 0.2 |
| 0.14.0 | 8,853 | 11.2 / 33.0 | 18.6 / 46.3 | 2.41 / 9.64 | 0 |
| 0.13.0 | 9,003 | 10.5 / 27.5 | 17.5 / 39.4 | 2.36 / 9.88 | 0.3 |
| 0.14.0 | 8,794 | 10.9 / 29.1 | 17.9 / 41.2 | 2.52 / 7.39 | 2.8 |
| 0.13.0 | 8,261 | 12.2 / 55.0 | 19.8 / 68.6 | 2.65 / 15.6 | 11.7 |
| **No flushes:** 0.14.0 | 10,706 | 10.8 / 28.2 | 18.0 / 43.0 | 2.43 / 11.3 | 0 |
| 0.13.0 | 9,976 | 12.1 / 60.7 | 19.8 / 76.3 | 2.89 / 19.2 | 6.4 |
| 0.14.0 | 10,302 | 12.5 / 49.7 | 20.5 / 60.4 | 3.28 / 22.8 | 7.6 |
| 0.13.0 | 9,665 | 14.3 / 69.6 | 22.8 / 81.9 | 3.34 / 34.5 | 24.2 |
| 0.14.0 | 10,486 | 11.8 / 38.9 | 19.2 / 51.7 | 2.80 / 16.1 | 0 |
| 0.13.0 | 10,715 | 10.4 / 22.3 | 17.5 / 34.6 | 2.61 / 8.60 | 3.1 |

The medians are **0.98 times the rows per core with flushes, and 1.05 without.** The read p99 is 1.20 and 0.64 times the old one, and follows the echo's in most pairs. All ranges overlap.
So the regression of the latency is no longer visible, and no gain is shown either.

| With flushes; medians of the three runs | 0.14.0 | 0.13.0 |
|---|---|---|
| A read over its limit, p50 / p99 | 4.3 / 5.4 | 4.3 / 5.0 |
| A write over its limit | 5.3 / 6.8 | 5.1 / 5.5 |
| Means of `read_confirm`; `write_batch`; `write_commit`; `write_cross_shard` | 7.1; 3.1; 11.4; 23.5 | 6.4; 3.0; 10.5; 16.8 |
| A leader's mean read: half; 90%; the last | 6.9; 10.3; 11.4 | 6.6; 7.8; 10.6 |
| Its mean write | 14.3; 18.8; 19.4 | 13.6; 16.3; 17.2 |
| The median leader computes; sends, in cores | 0.29; 0.15 | 0.29; 0.15 |
| It syncs; its loop is idle, in % of the time | 49; 64 | 57; 67 |
| Stolen time, in %: half; 90%; the last | 2; 12; 26 | 2; 8; 27 |
| Its machine sends, in MB/s | 38 | 54 |
| Flushes; compactions | 8,060; 0 | 7,072; 366 |

| `fleet-burst` without flushes, in order; 30 s, of which 10 have five times the rate | Rows/s per core | Read | Write | Echo | Transfers/s |
|---|---|---|---|---|---|
| 0.14.0 | 15,419 | 41.5 / 148 | 53.0 / 189 | 3.40 / 37.0 | 10.9 |
| 0.13.0 | 14,986 | 49.7 / 222 | 66.6 / 289 | 3.65 / 47.6 | 35.0 |
| 0.14.0 | 15,609 | 41.2 / 193 | 52.5 / 220 | 2.97 / 39.2 | 12.7 |
| 0.13.0 | 15,887 | 47.1 / 281 | 63.0 / 356 | 2.88 / 44.6 | 29.5 |

**In a burst the p99 is now 0.68 times the old release's for reads, and 0.63 for writes;** with primaries it was 2.7 and 2.5. These are only two rounds, the echo's p99 was 0.83 times,
and 0.13.0 had p99s half as high on the earlier machines.

## One machine

The method is that of [the earlier runs](time-table-0.14.0-local.md#method), with seeds 1421 to 1423. No checker found a violation. The host's wait is in seconds, for both points.

| `fleet-rate`, in order | Flushes: rows/s per core | Write | Read | No flushes: rows/s per core | Write | Read | Host's wait |
|---|---|---|---|---|---|---|---|
| 0.13.0 | 8,667 | 12.5 / 27.9 | 5.7 / 17.7 | 11,284 | 12.4 / 24.6 | 5.3 / 14.3 | 143 |
| 0.14.0 | 9,261 | 12.2 / 32.8 | 5.6 / 23.3 | 12,609 | 11.6 / 21.1 | 4.9 / 9.9 | 21 |
| 0.13.0 | 9,487 | 12.0 / 24.3 | 5.1 / 14.2 | 12,417 | 11.5 / 19.1 | 4.7 / 9.5 | 18 |
| 0.14.0 | 9,104 | 12.2 / 31.6 | 5.5 / 22.0 | 12,629 | 11.6 / 21.4 | 4.9 / 10.1 | 18 |
| 0.13.0 | 8,965 | 12.2 / 25.1 | 5.3 / 14.5 | 12,408 | 11.6 / 19.6 | 4.8 / 9.9 | 16 |
| 0.14.0 | 9,418 | 12.1 / 29.1 | 5.5 / 19.3 | 13,898 | 11.3 / 20.2 | 4.6 / 9.1 | 8 |

The medians are **1.03 and 1.02 times.** Transfers fell to 4 to 12 per run. **With flushes the p99 is still worse in every round,** so the primaries were only part of that regression.
The rest is not traced; it comes with the flushes, which are as many in both releases. 0.14.0 again hardly compacted, and 0.13.0 compacted about 335 MiB per run.
Before the measured time, three runs of 0.14.0 had 1, 6 and 7 failed calls, and one of 0.13.0 had one: [cutoff timeouts](bugs/cutoff-timeouts-after-a-preload.md), as far as recorded.

## Tests

The model's tests of primaries now run at a fifth of the normal load. Their burst is unchanged, so it is now 25 times the previous load instead of five. After a second the busiest node may serve half of its cell's
requests instead of 45%, and 0.1% of the requests may then meet a full loop instead of none. `TestCellIsSpreadUnlessItsPrimaryHasRoomForFiveTimesItsLoad` has the fivefold case.

## What stands in the way

- **The gain of the primaries needs a cheaper leader first.** One is 55% busy at the main job's rate, and the limit is 40%.
- **Shards are too small.** With 8 per node instead of 75, either release stores 1.2 to 1.6 times the rows per core when it flushes. Larger shards need snapshots of finished files.
- **Spread nodes save nothing in total.** They sync less often and send 30% fewer bytes, but flush 14% more often, and [hedges](fastest-followers.md) cost CPU. No run separated these.
- **Requests still wait for two round trips and their ticks,** at four to five times the limit.

## The reserve follows the stolen time

Two things changed after those runs: [shards became larger](large-shards.md), and [flushes no longer stop the loop](flushes-and-the-loop.md), which had hit a primary's threefold requests.
So the limits of 30 / 40% were compared with 60 / 75% again, with 8 shards per node. Pairs are write / read p99 in ms.

| A quiet 32-core EPYC, alternating, at `f3903f00` | 30 / 40%: spread | 60 / 75%: primaries |
|---|---|---|
| `fleet-rate`, 12 s: rows/s per core | 12,898; 13,921; 14,900 | 16,413; 14,929; 16,451 |
| Its p99 | 21.3 / 11.0; 20.2 / 9.7; 19.5 / 8.9 | 17.9 / 8.4; 20.0 / 10.0; 19.3 / 9.3 |
| `fleet-burst`: rows/s per core | 18,231; 17,525; 19,522 | 21,344; 19,717; 19,894 |
| Its p99 | 26.8 / 15.0; 28.7 / 17.0; 26.1 / 14.9 | 21.3 / 14.7; 30.7 / 19.3; 26.8 / 17.8 |

**There primaries gain 18%, with equal p99s at the normal rate, and a read p99 up to a fifth higher in a burst.** The best burst was the one in which no cell spread. The host took at most 1% of the time.

On 21 machines whose median leader lost 10% or more to its host, and before the fix of the flushes, the wide limits gained 4 and 9%. Their read p99 was 4.1 and 3.7 echoes, against 2.1, 1.7 and 4.0.
A stall of T delays the requests of T / (1 - utilization), so a busy loop suffers more from the same host. The utilization alone cannot tell the two places apart: a primary is 50% busy in both.

**Decision:** the limits are 60 / 75%, less seven times the recent peak of the stolen share, and less at most 35 points. That peak decays in two minutes.

| The model at the normal load, with the recorded steal | Transfers/s | Requests on primaries |
|---|---|---|
| A mean over 15 s | 6.7 | 21% |
| **The peak, with a decay of 2 minutes** | 3.9 | 6% |
| 10 minutes; an hour | 3.3 | 4% |

| 21 machines at `c24d3aaa`, in order; 15 s each | Rows/s per core | Read | Write | Echo | Transfers/s |
|---|---|---|---|---|---|
| **This rule** | 12,365 | 9.7 / 29.7 | 16.5 / 41.0 | 2.24 / 15.4 | 2.2 |
| No primaries | 12,673 | 9.8 / 30.5 | 16.8 / 43.0 | 2.32 / 17.1 | 0.6 |
| 0.13.0 with 75 shards per node | 9,674 | 9.9 / 44.5 | 17.5 / 57.6 | 2.30 / 25.6 | 22 |
| **This rule** | 12,129 | 10.9 / 58.1 | 18.2 / 69.6 | 2.69 / 26.8 | 4.1 |
| No primaries | 12,294 | 9.9 / 34.0 | 17.2 / 45.8 | 2.19 / 16.1 | 0.9 |
| 0.13.0 | 9,192 | 12.0 / 60.7 | 20.0 / 75.8 | 3.05 / 25.3 | 8.0 |
| **This rule** | 13,504 | 9.5 / 36.1 | 15.0 / 49.2 | 2.54 / 16.4 | 4.8 |
| No primaries | 13,045 | 9.7 / 33.0 | 16.2 / 44.5 | 2.56 / 17.0 | 3.5 |
| 0.13.0 | 9,868 | 10.7 / 40.7 | 18.6 / 51.7 | 2.41 / 17.9 | 0.8 |

Pairs are the median generator's p50 / p99 in ms. The median leader lost 3 to 11% to its host, so 17 or 18 nodes led, and the rule did as well as no primaries: its read p99 was 1.9, 2.2 and 2.2 echoes, against 1.8, 2.1 and 1.9.
It made more transfers. **No separate machines without steal were available,** so the gain of the primaries is shown only on loopback.

The model's tests of primaries have their original load and limits again. With the recorded steal they require primaries only at a fifth of the normal load.

## Any peer's stolen time counts

On [120 machines](time-table-120-machines.md) the read p99 was 35 ms against 26 with 0.13.0, in one run each. Three of the five slowest servers were primaries with under 3% of steal, and there were 9.7 transfers a second.
So 48 four-core servers with mutual TLS [alternated](../experiments/waits-without-a-gain) between forced primaries and spread cells every 8 s, at the normal rate. The last 3.7 s of each phase count. Pairs are the median generator's p50 / p99 in ms.

| Round | Primaries: cores | Read | Write | Spread: cores | Read | Write |
|---|---|---|---|---|---|---|
| 1 | 17.0 | 12.5 / 32.2 | 18.1 / 39.5 | 18.3 | 9.3 / 23.0 | 16.2 / 32.8 |
| 2 | 16.9 | 11.5 / 28.8 | 16.9 / 37.3 | 18.0 | 9.1 / 20.7 | 15.9 / 30.6 |
| 3 | 18.3 | 13.7 / 47.0 | 19.0 / 50.2 | 23.5 | 9.8 / **54.2** | 15.4 / **67.0** |
| 4 | 16.6 | 11.3 / 35.4 | 17.7 / 42.8 | 19.5 | 9.4 / 29.7 | 16.6 / 39.4 |
| 5 | 16.1 | 12.3 / 38.4 | 18.4 / 47.8 | 19.3 | 10.2 / 23.7 | 17.4 / 35.6 |
| 6 | 15.8 | 11.8 / 39.7 | 17.9 / 47.1 | 18.8 | 9.8 / 23.1 | 16.6 / 32.5 |
| 7 | 16.5 | 13.0 / 34.7 | 18.9 / 42.4 | 19.7 | 10.2 / 30.8 | 17.4 / 40.8 |

**By the medians, spread cells have two thirds of the read p99 and a fifth less at the median, for 16% more CPU.** In round 3, a third of their ticks were missing, because nodes had stopped pacing.
Two runs without switching had 18.1 and 15.4 cores, and read p99s of 25 and 35. A primary's confirmation takes 5 ms instead of 3.5, probably behind its own pages in the machine's software tunnel.

**Decision:** the reserve follows the highest stolen share of the node and its live peers, which the heartbeats now carry. A node's own steal came too late and too rarely: each cell resigned whenever its primary's
host first took time, which was probably most of those transfers. In the model with the recorded steal, the primaries' share at the normal load falls from 6% to none, and the transfers from 3.9 to 3.1 a second. Loads of a fifth keep their primaries.
`TestBusyCellsOnSharedHostsSpreadAtOnceAndStaySpread` fails without the rule. Nodes on one machine all see the same steal, so nothing changes there.

**The rule itself has not run on separate machines,** only its two outcomes. Steal stands in for the real cause, so a fleet with slow networks and no steal still gets primaries, and one bad host spreads the busy cells of all its peers.
