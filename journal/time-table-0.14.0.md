# Where the time goes in release 0.14.0

These runs had primaries at the main job's rate. [They led to a new default](room-for-a-burst.md), whose entry has its figures.

## Question

With the new defaults for pacing, hedging and leadership together, on separate machines: what are the rows per second and core, and the p50 and p99,
against `a886ffa1` (0.13.0)? Is the p99 no worse, and where does the time go now? [One earlier run](threads-follow-load.md#questions-for-separate-machines) had a p99 of 282 ms,
three slow seconds and a node declared down. If that recurs, did the host or the product cause it?

**The gain is 1.10 times without flushes and 1.02 with them, against a target of 1.5, and the latency is worse.** A read's median rose by 26 and 32%, and its p99 by 1.4 and 2.2 times. With a burst, the p99 rose by 2.7 times.
Requests still mostly wait, and now on a third of the machines. The bad run recurred: a host began it, and a primary made it far worse.

## Method

The measured commit is `9b39f013`; a few fixes followed it. **This is a sixth of the full size, on shared hosts, with software tunnels that use the machines' own cores.**
Its 21 servers had four virtual cores each, in three zones, without TLS. Twenty three-core machines generated 82,250 rows/s of the `messaging` profile through 200 clients, with the new client for both releases.
Both had 75 shards per node unless stated, since the default split size has not changed. Each run had a new cluster and 30 measured seconds, and the releases alternated on the same machines.

```sh
measure fleet-rate --time-table --nodes 21 --machines HOST:7420,... --machine-index I --servers NEW,OLD --rounds 3 --node-memory-mib 0
```

The runs with flushes omit the last flag, so that a node has 256 MiB. Beside [the command](../docs/internals/measuring.md#separate-machines), each machine recorded its stolen time per second, and its node's log.
Times are in ms, and a pair is the median generator's p50 / p99. The limit is that of [the last table](time-table-0.13.0.md#beside-the-limit): the fastest three of five machines answer bare messages in the same run.
No call failed, and the checkers found no violation in at least 1.8 million reads per run.

## Every steady run

| In order | Rows/s per core | Read | Write | Echo | The slowest generator's p99: read; write | Transfers/s |
|---|---|---|---|---|---|---|
| **No flushes:** 0.14.0 | 13,627 | 11.2 / 28.2 | 16.9 / 39.4 | 2.40 / 8.41 | 34; 44 | 0 |
| 0.13.0 | 11,578 | 9.86 / 23.2 | 16.5 / 35.3 | 2.34 / 7.46 | 60; 69 | 0.04 |
| 0.14.0 | 12,590 | 12.4 / **232** | 18.0 / **293** | 2.28 / 12.8 | 475; 532 | 12.2 |
| 0.13.0 | 11,450 | 9.79 / 18.8 | 16.5 / 31.2 | 2.38 / 16.5 | 24; 34 | 0.07 |
| 0.14.0 | 12,548 | 13.1 / 32.8 | 18.4 / 45.6 | 2.27 / 11.4 | 38; 50 | 0 |
| 0.13.0 | 10,560 | 10.7 / 39.2 | 17.9 / 49.9 | 2.44 / 18.3 | 58; 71 | 4.2 |
| **Flushes:** 0.14.0 | 9,309 | 12.7 / 45.8 | 18.4 / 54.8 | 2.26 / 7.59 | 49; 57 | 7.9 |
| 0.13.0 | 9,284 | 9.98 / 20.9 | 16.8 / 32.6 | 2.29 / 6.81 | 24; 35 | 0 |
| 0.14.0 | 9,680 | 14.0 / 53.8 | 19.3 / 60.2 | 2.19 / 8.75 | 56; 63 | 0 |
| 0.13.0 | 9,157 | 10.2 / 24.4 | 17.0 / 36.9 | 2.37 / 7.76 | 261; 266 | 0.6 |
| 0.14.0 | 9,161 | 13.5 / 61.4 | 19.5 / 74.2 | 2.47 / 16.0 | 120; 135 | 9.5 |
| 0.13.0 | 8,520 | 11.3 / 43.5 | 18.6 / 54.0 | 2.53 / 22.9 | 85; 92 | 7.2 |
| **Flushes, 8 shards per node:** 0.14.0 | 12,116 | 12.6 / 47.9 | 17.9 / 55.8 | 2.34 / 20.0 | 70; 73 | 1.3 |
| 0.13.0 | 11,089 | 10.1 / 19.1 | 16.8 / 29.6 | 2.47 / 14.3 | 160; 168 | 0.2 |

Both releases flushed about 11,000 times per run with 256 MiB, but **0.14.0 did not compact, and 0.13.0 did 611 to 741 times.** So even 1.02 compares unequal work.
The bad run's rate was 2.6% below the offered one, which lowers its rows per core; the other two pairs have 1.18 and 1.19.
The one pair with 8 shards per node has 1.09, with 1,300 flushes each, and no compaction against 350. Against 0.13.0 with 75 shards, that run has 1.32.

| Medians, and ranges | 0.14.0 | 0.13.0 | Ratio of the medians (of the pairs) |
|---|---|---|---|
| **No flushes:** rows/s per core | 12,590 (12,548 to 13,627) | 11,450 (10,560 to 11,578) | **1.10** (1.10 to 1.19) |
| Read p50 | 12.4 (11.2 to 13.1) | 9.86 (9.79 to 10.7) | 1.26 (1.14 to 1.27) |
| Read p99 | 32.8 (28.2 to 232) | 23.2 (18.8 to 39.2) | 1.41 (0.84 to 12.3) |
| Write p50 | 18.0 (16.9 to 18.4) | 16.5 (16.5 to 17.9) | 1.09 (1.02 to 1.09) |
| Write p99 | 45.6 (39.4 to 293) | 35.3 (31.2 to 49.9) | 1.29 (0.91 to 9.39) |
| **Flushes:** rows/s per core | 9,309 (9,161 to 9,680) | 9,157 (8,520 to 9,284) | **1.02** (1.00 to 1.08) |
| Read p50 | 13.5 (12.7 to 14.0) | 10.2 (9.98 to 11.3) | 1.32 (1.19 to 1.37) |
| Read p99 | 53.8 (45.8 to 61.4) | 24.4 (20.9 to 43.5) | **2.20** (1.41 to 2.20) |
| Write p50 | 19.3 (18.4 to 19.5) | 17.0 (16.8 to 18.6) | 1.14 (1.05 to 1.14) |
| Write p99 | 60.2 (54.8 to 74.2) | 36.9 (32.6 to 54.0) | **1.63** (1.37 to 1.68) |

## The time table

Each figure is the median of three runs with 75 shards per node, and each multiple is taken within its run.

| Beside the limit | No flushes: 0.14.0 | 0.13.0 | Flushes: 0.14.0 | 0.13.0 |
|---|---|---|---|---|
| A read's limit | 2.45 / 5.57 | 2.53 / 5.45 | 2.42 / 5.27 | 2.54 / 5.43 |
| **A read, over it** | **5.1 / 5.9** | 3.9 / 4.2 | **5.4 / 10.2** | 4.1 / 4.5 |
| In echoes | 5.4 / 3.4 | 4.2 / 2.1 | 5.6 / 6.0 | 4.4 / 3.1 |
| A write's limit | 3.22 / 7.16 | 3.36 / 6.63 | 3.19 / 7.07 | 3.27 / 6.24 |
| **A write, over it** | **5.7 / 6.4** | 5.1 / 5.4 | **5.8 / 9.4** | 5.2 / 6.1 |
| In echoes | 7.9 / 4.7 | 7.1 / 2.7 | 8.2 / 6.9 | 7.3 / 4.8 |
| A range delete | 23.2 / 60.4 | 22.3 / 61.7 | 23.6 / 77.8 | 21.0 / 63.0 |
| CPU per row, in µs; over the limit of 21 | 79; 3.8 | 87; 4.2 | 107; 5.1 | 109; 5.2 |

| Stages: the mean (p99) | No flushes: 0.14.0 | 0.13.0 | Flushes: 0.14.0 | 0.13.0 | Spent on |
|---|---|---|---|---|---|
| `queue` | 0.08 (2.0) | 0.00 | 0.27 (5.8) | 0.00 | Waiting for the loop |
| `read_confirm` | 6.25 (17) | 5.69 (16) | 6.52 (27) | 6.04 (16) | A quorum's replies, and ticks |
| `read_queue` | 0.58 (3.6) | 0.14 (1.1) | 1.03 (7.7) | 0.22 (1.9) | Waiting for its execution |
| `read_wait`; `read_execute` | 0.03; 0.02 | 0.02; 0.03 | 0.04; 0.05 | 0.02; 0.04 | Earlier writes; computing |
| `write_batch` | 3.33 (12) | 3.00 (7.9) | 3.49 (14) | 3.05 (7.9) | A timer |
| `write_commit` | 7.58 (23) | 9.45 (28) | 8.17 (30) | 9.86 (29) | A quorum's disks and replies |
| `write_apply` | 0.68 (3.2) | 0.22 (0.9) | 0.75 (4.0) | 0.26 (1.1) | Computing, or waiting for it |
| `write_cross_shard` | 26.5 (64) | 15.5 (50) | 27.9 (113) | 15.2 (35) | Other shards' batches |

| Servers that lead: half; 90%; the last | No flushes: 0.14.0, 7 to 9 servers | 0.13.0, 20 or 21 | Flushes: 0.14.0, 7 to 11 | 0.13.0, 21 |
|---|---|---|---|---|
| A server's mean read | 7.4; 8.1; 8.1 | 5.9; 7.2; 8.0 | 8.2; 11.9; 11.9 | 6.0; 8.1; 8.9 |
| A server's mean write | 11.9; 13.1; 13.1 | 12.6; 15.1; 15.6 | 14.0; 16.1; 16.1 | 13.1; 15.7; 16.3 |
| Computing: user time, in cores | 0.35; 0.43; 0.43 | 0.19; 0.25; 0.29 | 0.53; 0.61; 0.63 | 0.29; 0.34; 0.36 |
| Sending: kernel time, in cores | 0.20; 0.25; 0.25 | 0.15; 0.18; 0.21 | 0.22; 0.26; 0.27 | 0.14; 0.19; 0.22 |
| Disk: a log sync is in progress, in % | 33; 47; 47 | 56; 61; 62 | 33; 50; 52 | 55; 61; 64 |
| Waiting: the loop is idle, in % | 45; 51; 51 | 71; 77; 79 | 47; 73; 83 | 69; 73; 75 |
| Threads that wait for a core | 0.18; 0.37; 0.37 | 0.07; 0.14; 0.19 | 0.41; 0.65; 0.73 | 0.11; 0.20; 0.36 |
| Stolen time, in % | 1.0; 5.1; 5.1 | 1.2; 4.0; 11 | 1.1; 4.0; 4.2 | 1.1; 5.9; 17 |
| The whole machine is busy, in % | 50; 54; 54 | 37; 49; 51 | 53; 59; 59 | 40; 51; 51 |
| MB/s sent; the tunnel counts twice | 102; 107; 107 | 53; 55; 56 | 98; 114; 115 | 52; 54; 56 |
| A generator's read p99 | 33; 35; 38 | 23; 31; 58 | 54; 56; 56 | 24; 28; 85 |
| A generator's write p99 | 46; 47; 50 | 35; 41; 69 | 60; 62; 63 | 37; 40; 92 |

The median server that only follows computes for 0.08 cores (0.12 with flushes), sends for 0.06, and syncs for 14 to 15% of the time. Its loop is idle for 90%, and its machine is 13 to 15% busy.
Together the followers use about a third of the cluster's CPU time.

**The last were slower machines, in both releases.** Wherever a last server stood out, its process had stalled, and all but two of those also had more stolen time than the median server: up to 29% for 0.14.0, and 41% for 0.13.0.
The last generators of 0.13.0 mostly had slow echoes of their own. Those of 0.14.0 mostly had no tail, or waited for the servers.

## The bad run

| Measured second | 25 | 26 | 27 | 28 | 29 | 30 |
|---|---|---|---|---|---|---|
| Stolen time of one primary's machine, in % | < 15 | < 15 | 50 | 65 | 61 | 66 |
| Read p99 | 38 | 63 | 138 | 376 | 389 | 479 |

**The host began it.** An independent process on that machine also woke up to 28 ms late. **The product made it worse:**

- The primary kept its whole cell for about 3 s. It spread the cell at a utilization of 75%, and called itself slow 1.6 s after that, with round trips of 166 ms. Two peers had it down for 5 and 20 ms.
- Other cells waited too. Their logs have cross-shard writes of up to 0.7 s, and reads that waited up to 0.5 s for earlier writes.
- Earlier in that run, a primary that lost 26 to 30% kept its cell for 6 s, at a p99 of 44 to 79. The last run with flushes had two such seconds, of 192 and 225, while a primary lost 44%.

When the same machine lost up to 57% under 0.13.0, over a whole run and with two fifths of its requests shed, the worst second had 87. But 0.13.0 is not immune: in its last run with flushes, a machine stopped for up to 250 ms at a time, its peers declared it down, and one second had 342.
The earlier run of 282 ms has the same symptoms, but no record of stolen time per second, so its cause stays an inference.

**One episode is not explained by a host.** With 8 shards, three seconds had read p99s of 153 to 202, until a primary called itself slow and spread its cell.
Its machine lost 2% of its time over the run, and under 15% in each of those seconds. A machine of another cell lost 55% throughout. The cause was not traced.

## A fivefold burst

`fleet-burst` ran without flushes, at 411,000 rows/s for 10 of its 30 s. The figures cover all 30 s, apart from the seconds' p99s.

| In order | Rows/s per core | Read | Write | Echo | Bare commit | Read p99 of the burst's first three seconds | Of its last five | Transfers/s |
|---|---|---|---|---|---|---|---|---|
| 0.14.0 | 15,772 | 41.2 / **336** | 52.2 / **399** | 2.94 / 71 | 6.9 / 186 | 366, 741, 645 | 124 to 144 | 52 |
| 0.13.0 | 16,748 | 39.7 / 139 | 53.5 / 164 | 2.93 / 67 | 6.4 / 85 | 132, 158, 169 | 110 to 146 | 12 |
| 0.14.0 | 16,350 | 39.2 / **367** | 50.2 / **408** | 2.94 / 35 | 7.0 / 52 | 549, 676, 145 | 85 to 137 | 61 |
| 0.13.0 | 16,955 | 38.4 / 126 | 50.7 / 155 | 2.75 / 40 | 6.3 / 51 | 131, 192, 154 | 88 to 123 | 12 |

That is **0.95 times the rows per core (0.94 to 0.96), with p99s of 2.7 times for reads (2.4 to 2.9) and 2.5 for writes (2.4 to 2.6).** A write takes 13.5 / 11.7 times its limit, against 14.3 / 4.1.
Both releases served the whole load, and were back to normal within two seconds of its end. One machine lost up to 70% of its time during the first pair's bursts, and peers declared it down in both.

All seven primaries gave up their cells within half a second of each other, in the burst's first second. But the p99 stayed higher for two seconds, and for five beside that machine. After that the releases are alike.
So [the fourfold burst's](leadership-controller.md#separate-machines) worst second of 121 ms did not carry over to a fivefold one.

## Targets

| Target | Measured here | State |
|---|---|---|
| 1.5 times the rows per core on 21 machines, with flushes | 1.02; 1.10 without them | **Missed** |
| With no worse p99 | Reads 2.2 times, writes 1.6; without flushes 1.4 and 1.3 | **Missed** |
| At most twice the limit of CPU | 5.1 times; 3.8 without flushes | **Missed** |
| A latest read within 3 / 1.7 echoes | 5.6 / 6.0; 5.4 / 3.4 without flushes | **Missed,** and worse than 0.13.0 |
| A write within 4.9 / 2.3 echoes | 8.2 / 6.9; 7.9 / 4.7 without flushes | **Missed,** and worse than 0.13.0 |
| Under 5 transfers per second on 120 nodes | None in three runs. The other three had a handover, and 8 to 12. The mean of 4.9 scales to 28; that of 0.13.0 is 2.0 | **Missed** |
| No cutoff timeout without a fault | None, in either release | Met at this size |
| The fivefold burst: no growing backlog, and no refusal | Neither, for 10 s instead of a minute | Met at this size, by 0.13.0 too |
| Its p99 within three times the bare commit's | Writes 2.2 and 7.9 times; 0.13.0 has 1.9 and 3.0 | **Missed** in one of two runs |
| A burst spreads the leaderships within a second | The decision does; the p99 needs two to five seconds | **Missed** |
| Under 30 transfers per second at the peak | 52 and 61 on 21 nodes, with the spreading; 0.13.0 has 12 | **Missed** |

These runs do not measure session reads, failures, the cost of cross-shard messages, or any target on one machine or on 120.

## What stands in the way

1. **A primary trades latency for CPU, and here it gains little.** Its loop is over half busy, and its machine sends twice as much through the tunnel. `write_commit` is 1.8 ms shorter,
   but `read_confirm`, both queues, `write_batch` and `write_apply` are longer, and a write's median rose although its stages' sum fell. No run had the new pacing without primaries.
   But in the six seconds after each burst, while all cells were still spread, the read p99 was 18 to 23, against 27 to 71 before it. That points to the primaries.
2. **Flushes of 75 small shards per node** cost 22 to 28 µs per row in both releases. On a primary they raise the read p99 from 33 to 54 ms, also on quiet hosts, while that of 0.13.0 stays at 24.
   Threads wait for a core twice as much then; the mechanism was not traced.
3. **A primary has no room for a fivefold burst, or for a host that takes half of its time.** Its loop is 55% busy at the steady rate. It serves a seventh of all requests, and a handover moves about 225 shards.
   The designed fallback, a primary only with room for five times its load, would leave these machines without any.
4. **Two round trips and their ticks.** Bare, a read through a leader already takes 2.6 echoes at the median, and a commit 2.5.
5. **Cross-shard writes** wait for [two batches](cross-shard-cost.md), so that stage takes 1.7 to 1.8 times as long as before.
