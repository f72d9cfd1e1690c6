# Results of 0.9.0

## Missed speed targets

This release does not change the pacing or the replication of 0.8.0. [The manual](../docs/performance.md#targets) has the figures.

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
