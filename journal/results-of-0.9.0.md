# Results of 0.9.0

The points had their definitions of that time: `saturated` had 1,024 calls in flight, and the fleet points never flushed.

## Method

Releases 0.9.0 (at 838415a0) and 0.5.0 (0e3393e) alternated for three rounds on a virtual machine that ran nothing else: 32 AMD EPYC vCPUs
shared by servers and generator, loopback, no TLS, and **one** virtual disk. Each round ran these points in order:

```sh
go build -o bin/ ./cmd/tidemark ./benchmarks/measure
bin/measure POINT --servers EXECUTABLE --seed 9301 --preload 1s --warm-up 4s --duration 6s    # durations from the table
```

| [Point](../docs/internals/measuring.md#operating-points) | Nodes | Load | Preload + warm-up + duration, s |
|---|---|---|---|
| `saturated` | 5 | 1,024 calls in flight | 1 + 4 + 6 |
| `light` | 5 | 10,000 rows/s | 1 + 8 + 8 |
| `bursts` | 5 | 40,000 rows/s, and 200,000 for 1 s in 10 | 2 + 8 + 10 |
| `fleet-rate` | 20 | 78,000 rows/s | 4 + 15 + 12 |
| `fleet-peak` | 9 | 176,000 rows/s | 4 + 10 + 10 |

- **The runs are shorter than the points' defaults,** and the data fits in memory.
- 0.5.0 runs [the current generator](../docs/internals/measuring.md#comparisons) with its own client.
- The vCPUs waited for the host 5, 14 and 57 s in the rounds of 0.5.0, and 30, 2 and 10 s in those of 0.9.0. A round used about 1,600 CPU seconds.

## Results

Cells are medians of three runs, with ranges in brackets. No call failed, and the checker found no violation.

| Point | Version | Rows/s per core | Write p50; p99, ms | Read p50; p99, ms |
|---|---|---|---|---|
| `fleet-rate` | 0.9.0 | 13,910 (13,560-15,090) | 11.0; 17.7 (17.7-18.3) | 4.4; 8.7 (8.5-9.0) |
| | 0.5.0 | 10,840 (10,400-10,910) | 11.8; 30.0 (30.0-36.9) | 5.5; 13.1 (12.4-17.0) |
| `fleet-peak` | 0.9.0 | 21,300 (20,130-21,430) | 13.4; 26.1 (24.3-37.4) | 6.3; 15.0 (14.0-23.4) |
| | 0.5.0 | 20,350 (19,540-20,980) | 18.2; 47.4 (46.9-55.3) | 8.6; 36.1 (34.1-38.7) |
| `bursts` | 0.9.0 | 24,800 (23,260-25,030) | 10.1; 27.1 (24.3-41.5) | 4.4; 18.6 (14.4-31.0) |
| | 0.5.0 | 23,800 (22,630-25,770) | 12.7; 38.4 (34.6-68.6) | 4.9; 31.0 (27.5-50.2) |
| `light` | 0.9.0 | 7,440 (7,090-7,800) | 3.3; 7.1 (6.0-7.2) | 1.2; 2.3 (2.3-2.5) |
| | 0.5.0 | 10,280 (9,190-11,020) | 7.2; 13.8 (13.7-14.2) | 2.1; 3.8 (3.6-4.1) |
| `saturated` | 0.9.0 | 29,400 (28,190-29,990) | 9.0; 17.2 (16.9-17.5) | 4.3; 8.4 (8.3-8.5) |
| | 0.5.0 | 27,510 (25,280-28,730) | 12.0; 25.3 (24.1-33.0) | 5.3; 15.2 (14.7-20.0) |

`saturated` stores 144,000 rows/s (140,000-145,000), against 109,000 (108,000-115,000). Rows/s per core differ beyond their ranges only at
`fleet-rate` and at **`light`, which is 28% worse**. The runs had no backup or feed, which [do cost CPU](../docs/internals/performance-fleet.md#120-servers).

Steady `peak` (five nodes, 250,000 rows/s) has only [**two single runs**](steady-peak.md#what-remains) of an earlier 0.8.0 build, without a baseline:

| Warm-up + duration, s | Rows/s per core | Write / read p99, ms |
|---|---|---|
| 120 + 60 | 30,850 | 46 / 10.9 |
| 95 + 35, on a contended host | 22,730 | 67 / 24 |

## Targets

Ratios are rows/s per core over 0.5.0, unless they name PostgreSQL. Pairs are write / read p99 in ms, judged by medians.

| Point | CPU target | Result | Latency target | Result |
|---|---|---|---|---|
| `fleet-rate` | 1.8 times | Missed: 1.28 | 20 / 8 | Writes met, reads missed |
| `fleet-peak` | 27,000 | Missed | 25 / 10 | Missed |
| `peak` | 1.35 times | Missed [earlier](past-performance-runs.md#later-853ecdd-against-050): 0.88 | 25 / 10 | Missed |
| `bursts` | None | | 25 / 10 | Missed |
| `light` | Twice PostgreSQL | Met [on another machine](past-performance-runs.md#the-summary-of-b652e790-against-postgresql) | 7 / 2 | Missed |

`fleet-peak` met its limit of four cores per node, with a mean of 0.92. Saturated nodes should use their cores: missed, as five nodes used 4.9 of
the 32 shared vCPUs. These runs did not measure the other targets:

| Load | Target | Other runs |
|---|---|---|
| 12 saturated shapes, 200 clients | 4 times PostgreSQL, none below 2 | [Missed](past-performance-runs.md#the-summary-of-b652e790-against-postgresql) |
| Many small range deletes on a few channels | Twice PostgreSQL, with no worse read p99 | CPU missed, reads met |
| [Separate machines](../docs/internals/performance-fleet.md) | 1.5 times; reads within three round trips, writes within 6 ms more (42 / 36) | Latency missed |
| Mutual TLS | Costs at most 15% | |

## Missed speed targets

This release does not change the pacing or the replication of 0.8.0.

| Target | Cause | Other designs that were measured |
|---|---|---|
| Read p99 at `fleet-rate` | A confirmation waits for a cycle on each of two nodes | [Early answers](early-sends.md): 8.1 ms in one run. With more cycles 8.0 ms, at 28% fewer rows per core |
| Read p99 at `fleet-peak` and `bursts` | The same, with long cycles: the loop is 59% busy at `fleet-peak`. Part of the tail is untraced | [Early answers, 4 ms batches and more cycles or processors](early-sends.md): 16.1 and 13.7 ms, against 33.5 and 18.8, in one run each |
| Latency of the steady `peak` | [Flushes and erasures write during the shared disk's slow periods](steady-peak.md#what-remains) | [Pacing by the log's delay, and fewer merges](steady-peak.md#what-each-change-gains), both adopted |
| `light` | [Ticks of 0.5 ms](pacing.md#where-the-cpu-goes) hold about one request, so calls share few wake-ups and packets | [Ticks of 0.375 ms](pacing.md#batch-intervals-again): a read p99 of 2.1 ms, at 10% fewer rows per core |
| Rows per core at `fleet-rate` and `fleet-peak` | [The kernel takes 33 to 45%](staged-requests.md#problem), and the rest of the profile is flat | [An opaque stream per peer](replication-per-peer.md): 3%. [Staged prefetches and profile-guided optimization](staged-requests.md): under 1% |
| Rows per core at `peak` | [Flushes and compactions take 25%](pacing.md#where-the-cpu-goes) with its two-minute erasure deadline | [Merges that wait for an erasure](steady-peak.md#what-each-change-gains), adopted |
| Four times PostgreSQL | With 200 clients [nearly every call has a packet each way](staged-requests.md#results), whereas PostgreSQL's one client merges calls | [One client](past-performance-runs.md#saturated): 3.43 times, before 0.2.0 |

## PostgreSQL

Commit b652e790, PostgreSQL 18.6 and the generator used five cores of a 32-core Xeon virtual machine, whose load average was 9 to 13. No call failed.
The checker found no violation in Tidemark's runs, and does not check PostgreSQL's. Pairs are Tidemark; PostgreSQL.

```sh
bin/measure saturated --servers bin/tidemark,postgres --shapes all --seed 9101 --preload 1s --warm-up 3s --duration 3s
bin/measure light --servers bin/tidemark,postgres --rounds 3 --seed 9101 --preload 1s --warm-up 8s --duration 6s
```

| Load | Rows/s per core | Ratio | Rows/s | Write p99, ms | Read p99, ms |
|---|---|---|---|---|---|
| `3-reads` | 18,236; 6,630 | 2.75 | 41,506; 24,616 | 27.39; 71.68 | 18.69; 41.73 |
| `7-reads` | 10,270; 3,520 | 2.92 | 22,415; 12,732 | 25.86; 96.25 | 18.18; 36.35 |
| `cold-channels` | 36,949; 25,924 | 1.43 | 85,621; 90,100 | 24.70; 84.48 | 15.10; 9.60 |
| `gets` | 22,016; 18,927 | 1.16 | 45,842; 62,491 | 24.06; 74.24 | 13.76; 9.79 |
| `hot-channel` | 32,580; 13,165 | 2.47 | 76,015; 46,731 | 27.90; 98.30 | 18.18; 42.75 |
| `incompressible` | 29,983; 13,052 | 2.30 | 71,261; 44,479 | 29.18; 107.01 | 18.30; 46.85 |
| `long-keys` | 25,943; 10,507 | 2.47 | 62,531; 36,231 | 31.10; 95.74 | 20.99; 57.60 |
| `messaging` | 30,866; 15,085 | 2.05 | 72,715; 54,276 | 28.54; 77.82 | 19.84; 41.73 |
| `older-pages` | 29,614; 10,041 | 2.95 | 71,145; 37,315 | 27.65; 84.99 | 19.71; 64.51 |
| `one-row` | 17,276; 7,740 | 2.23 | 38,154; 27,290 | 26.11; 81.41 | 17.15; 43.77 |
| `random-keys` | 28,977; 13,065 | 2.22 | 69,641; 48,386 | 30.85; 82.43 | 19.84; 49.15 |
| `small-deletes` | 22,725; 14,547 | 1.56 | 58,620; 50,342 | 33.28; 88.58 | 21.63; 45.82 |
| `light` | 9,085; 3,162 | 2.87 | 9,920; 9,919 | 8.10; 46.08 | 4.89; 2.14 |
| `light` | 10,042; 3,220 | 3.12 | 9,941; 9,943 | 6.66; 15.36 | 4.16; 2.27 |
| `light` | 10,213; 3,140 | 3.25 | 10,046; 10,047 | 6.85; 19.07 | 4.05; 2.16 |

## Chaos scenarios

Each ran once at `91f698c`, on five busy cores and a tmpfs, at 70% of peak. None had a violation.

| Case | Result | Limit |
|---|---|---|
| A leader is killed; paused | 131-159 ms; 408-455 ms | 100; 500 |
| Two nodes fail; return | 322, 418 and **4,145 ms**; up to **4,719 ms**. The cause is unknown. | 600; 150 |
| Rolling restart | 356 ms | 100 |
| A node loses half of its CPU, or 3% of its packets | 0.01% of the calls | 1% |

One `promotion` run on four cores took 1.25 s in one shard and 2.39 s in 75, above the scenario's 2 s. It had no control, so the new leader's wait for its index may contribute.
