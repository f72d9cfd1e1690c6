# Performance runs before release 0.2.0, and of 853ecdd

The latency targets were a p99 of 25 ms for writes and 10 ms for reads. [The manual](../docs/performance.md) has the current figures.

## Method

A build before 0.2.0, release 0.1.0 and [PostgreSQL 18.6 with four standbys](../experiments/postgres-comparison/README.md)
alternate for three rounds on one otherwise idle virtual machine: 32 AMD EPYC vCPUs, loopback, and fsync to **one** virtual disk.
The data fits in memory. No call failed, and the checker found no violation.

```sh
experiments/baseline-generator/build bin/tidemark-0.1.0
benchmarks/compare bin/tidemark-0.1.0 latency 41      # and seeds 42 and 43
benchmarks/compare bin/tidemark-0.1.0 saturated 41
```

| [Point](../docs/internals/measuring.md#operating-points) | Preload + warm-up + duration, s | Server; generator cores | On the other cores |
|---|---|---|---|
| `peak` | 0 + 20 + 10 | 32 shared | |
| `bursts` | 2 + 3 + 10 | 32 shared | |
| `fleet-rate` | 4 + 5 + 10 | 12; 6 | `light`, `callers` |
| `light` | 1 + 2 + 5 | 5; 3 | `fleet-rate`, `callers` |
| `callers` | 1 + 2 + 5 | 4; 2 | `fleet-rate`, `light` |
| `saturated` | 1 + 1 + 3 | 5; 5 | Two other shapes, the engine's benchmark |

**These runs are not a steady state.** They end before retention, erasure and most compactions begin, and before PostgreSQL's
first checkpoint. The full-length `peak` and the `aged` point were not measured on that build.

## Fixed rates

Cells are medians or ranges of three runs. Bold figures miss a target.

| Point | Server | Rows/s per core | Write p50; p99, ms | Read p50; p99, ms |
|---|---|---|---|---|
| `fleet-rate` | Tidemark | 13,500 (13,300-13,560) | 10.9; **29-31** | 4.3; **10.5-11.7** |
| | 0.1.0 | 4,710 (4,690-4,740) | 5.4; 16-18 | 2.9; 7.1-8.3 |
| `peak` | Tidemark | **39,000** (31,100-39,500) | 15.2; **34-60** | 6.9; **30-46** |
| | 0.1.0 | 22,000 (21,600-22,200) | 7.0; 19-295 | 4.0; 8.5-274 |
| `peak`, 30 + 15 s\* | Tidemark | **35,100** (34,900-37,700) | 15.6; **32-36** | 7.2; **31-33** |
| | 0.1.0 | 21,300 (20,000-21,600) | 7.6; 20-31 | 4.4; 9.3-17 |
| `bursts` | Tidemark | 25,600 (24,800-27,600) | 13.0; **206-363** | 4.7; **184-344** |
| | 0.1.0 | 10,100 (10,100-10,400) | 5.5; 206-385 | 3.3; 197-377 |
| `bursts`, 2 + 10 + 10 s\* | Tidemark | 24,200 (23,700-25,000) | 12.7; **35-127** | 4.7; **28-96** |
| | 0.1.0 | 10,300 (9,900-10,700) | 5.9; 109-422 | 3.4; 101-414 |
| `light` | Tidemark | 11,100 (10,500-11,700) | 7.2; 14-15 | 2.0; **6.4-6.9** |
| | 0.1.0 | 4,050 (3,980-4,160) | 4.2; 12-14 | 2.1; 6.8-7.3 |
| | PostgreSQL | 3,540 (3,480-3,610) | 3.2; 12-25 | 0.5; 1.6-1.7 |
| | PostgreSQL, one worker | 4,750 (4,660-4,820) | 2.2; 7-20 | 0.7; 1.8-2.1 |
| `light`, 3 reads | Tidemark | 9,440 (9,360-9,720) | 10.1; **20-27** | 3.7; **9.3-16** |
| | 0.1.0 | 3,450 (3,320-3,480) | 4.3; 14-15 | 2.2; 6.8-8.1 |
| | PostgreSQL | 2,660 (2,600-2,660) | 2.7; 7-16 | 0.5; 1.7-1.9 |
| | PostgreSQL, one worker | 3,900 (3,860-3,980) | 2.1; 7-11 | 2.3; 13-76 |

\* Another build before 0.2.0, with random seeds, on another machine of the same type.

Tidemark needs 1.6 to 2.9 times less CPU than 0.1.0, but its median write takes about twice as long:
[it proposes writes every 8 ms](event-loop.md).

| Point | CPU target | Result | Latency target |
|---|---|---|---|
| `fleet-rate` | 2.7 times less than 0.1.0 | 2.9 times | Missed |
| `peak` | 45,000 rows/s per core | Missed | Missed |
| `bursts` | None | | Missed |
| `light` | Twice PostgreSQL's rows per core | 3.1 and 3.6 times; 2.3 and 2.4 against one worker | PostgreSQL's read p99: missed |

## Variations of the peak

One run each before 0.2.0, of `go run ./benchmarks/measure peak --seed 44` with these flags:

| Flags | Rows/s per core | Write p50; p99, ms | Read p50; p99, ms |
|---|---|---|---|
| `--warm-up 95s --duration 25s`, which outlasts the retention and the history | **33,100** | 14.9; **32** | 6.8; **31** |
| `--warm-up 12s --duration 10s --server-flag=--cycle-interval=1ms` | **38,900** | 11.4; **30** | 5.0; **22** |
| `--warm-up 12s --duration 10s -- --cross-shard-share 0` | 46,900 | 15.4; **32** | 6.6; **20** |

Reads that wait for cross-shard writes probably cause much of the read p99. No trace has confirmed that.

## Saturated

Thousands of rows/s per core with 1,024 calls in flight: the median, and the worst run in brackets. PostgreSQL's one client merges
all calls, so only Tidemark's one-client column has the same opportunity to batch.

| [Shape](../docs/internals/measuring.md#shapes) | 200 clients | One client | 0.1.0, 200 clients | PostgreSQL | Over PostgreSQL: 200 clients; one |
|---|---|---|---|---|---|
| `messaging` | 24.0 (16.9) | 45.2 (44.0) | 15.9 (14.8) | 12.4 (10.2) | 1.93; 3.64 |
| `3-reads` | 13.3 (13.0) | 29.0 (27.6) | 9.3 (8.5) | 6.6 (6.0) | 2.02; 4.39 |
| `7-reads` | 8.1 (7.1) | 18.4 (13.3) | 4.8 (4.1) | 3.5 (3.1) | 2.31; 5.27 |
| `gets` | 15.9 (15.7) | 32.2 (30.4) | 10.5 (9.8) | 17.8 (14.9) | 0.89; 1.80 |
| `older-pages` | 22.0 (14.6) | 39.4 (36.2) | 15.3 (13.2) | 10.4 (10.2) | 2.11; 3.78 |
| `one-row` | 15.1 (12.3) | 27.3 (23.0) | 9.3 (7.9) | 7.7 (7.0) | 1.96; 3.53 |
| `long-keys` | 23.3 (19.0) | 36.1 (35.9) | 14.4 (13.5) | 10.0 (8.8) | 2.34; 3.62 |
| `random-keys` | 26.7 (22.0) | 48.8 (47.6) | 17.8 (14.5) | 12.8 (11.1) | 2.09; 3.82 |
| `incompressible` | 23.7 (17.2) | 46.8 (43.4) | 15.5 (14.2) | 12.3 (10.3) | 1.94; 3.82 |
| `cold-channels` | 26.0 (24.3) | 50.4 (49.0) | 18.9 (15.2) | 22.9 (21.2) | 1.13; 2.20 |
| `hot-channel` | 24.0 (18.8) | 46.0 (45.7) | 16.1 (15.8) | 13.7 (10.9) | 1.75; 3.37 |
| `small-deletes` | 19.7 (18.2) | 42.6 (39.1) | 14.6 (12.6) | 12.6 (10.5) | 1.56; 3.37 |
| Geometric mean | | | | | **1.77; 3.43** |

**The target is missed:** 4 times PostgreSQL in the geometric mean, with no shape below 2. Tidemark used only 1.6 to 4.2 of its five
cores, and PostgreSQL 3.6 to 4.5. With 200 clients, `messaging` reached 77,000 calls/s (43,000 in the worst run), against 68,000 for 0.1.0
and 55,000 for PostgreSQL. The host was contended in the first round, which timed out before `small-deletes` with one client.

## Roofline

CPU time per row over all five replicas, for the median `peak` run. A write call has 2.07 rows.

| Part | Roofline, µs | Source |
|---|---|---|
| Storage engine | 5.3 | [Its roofline](../docs/internals/performance-engine.md#the-main-job), without the cache of repeated pages |
| Writing the log | 0.4 | 112 value bytes, five times, at 0.65 ns each |
| Sending read results | 3.1 | 4,700 value bytes, assuming the same cost per byte |
| Total | 8.8 | |
| **Measured** | **25.6** | 2.9 times the roofline |

The roofline counts only moving and compressing bytes. In a node's profile, system calls take 21 to 24%, prefetching 5 to 6% and
compression 4%. No other function exceeds 4%.

## Later: 853ecdd against 0.5.0

These runs did not alternate with those above or with those in the manual.

### Method

Commit 853ecdd and release 0.5.0 (0e3393e) alternated for three rounds on a virtual machine that ran nothing else: 32 AMD EPYC vCPUs
shared by servers and generator, loopback, no TLS, and **one** virtual disk. Each round ran these points in order, with random seeds:

```sh
go build -o bin/ ./cmd/tidemark ./benchmarks/measure
bin/measure POINT --servers EXECUTABLE --seed $RANDOM --preload 1s --warm-up 4s --duration 6s    # durations from the table
```

| [Point](../docs/internals/measuring.md#operating-points) | Nodes | Load | Preload + warm-up + duration, s |
|---|---|---|---|
| `saturated` | 5 | 1,024 calls in flight | 1 + 4 + 6 |
| `light` | 5 | 10,000 rows/s | 1 + 8 + 8 |
| `bursts` | 5 | 40,000 rows/s, and 200,000 for 1 s in 10 | 2 + 8 + 10 |
| `fleet-rate` | 20 | 78,000 rows/s | 4 + 15 + 12 |
| `fleet-peak` | 9 | 176,000 rows/s | 4 + 10 + 10 |
| `peak` | 5 | 250,000 rows/s | 0 + 95 + 20 |

- **The runs are shorter than the points' defaults,** and the data fits in memory. Only `peak` outlasts its retention and history, but not its erasure deadline.
- Each version runs its own generator. That of 0.5.0 inflates its `bursts` latency, so that difference does not measure the servers.
- The host was contended. The vCPUs waited for it 163, 25 and 10 s in the rounds of 0.5.0, and 70, 13 and 36 s in those of 853ecdd. A round used 4,000 to 4,300 CPU seconds.
- Later commits are unmeasured. They include a prefetch fix and a lower threshold for splits by load.

### Results

Cells are medians of three runs, with ranges in brackets. The checker found no violation. One `peak` run of 853ecdd had 3 errors; all other runs had none.

| Point | Version | Rows/s per core | Write p50; p99, ms | Read p50; p99, ms |
|---|---|---|---|---|
| `fleet-rate` | 853ecdd | 13,300 (13,140-13,780) | 11.2; 17.8 (17.8-18.4) | 4.5; 9.0 (8.8-9.2) |
| | 0.5.0 | 10,170 (9,550-10,720) | 11.8; 34 (31-36) | 5.3; 13.5 (12.6-19.1) |
| `fleet-peak` | 853ecdd | 20,500 (20,270-20,740) | 13.9; 26.1 (25.2-27.8) | 6.7; 15.1 (14.3-16.6) |
| | 0.5.0 | 20,100 (17,890-20,590) | 17.4; 44 (44-216) | 8.3; 33 (32-189) |
| `peak` | 853ecdd | 28,970 (23,650-30,410) | 30.7; 1,679 (236-1,769) | 9.7; 1,237 (17-1,753) |
| | 0.5.0 | 32,790 (30,120-33,060) | 16.1; 145 (59-168) | 7.1; 48 (34-249) |
| `bursts` | 853ecdd | 22,480 (22,100-26,140) | 11.4; 42 (24-57) | 4.7; 31 (16-40) |
| | 0.5.0 | 23,020 (20,070-24,130) | 13.1; 332 (272-340) | 4.8; 299 (253-311) |
| `light` | 853ecdd | 7,810 (7,520-8,090) | 4.1; 7.7 (6.6-11.8) | 1.2; 2.9 (2.4-4.4) |
| | 0.5.0 | 9,650 (9,340-10,650) | 7.0; 13.2 (12.5-14.0) | 2.0; 3.8 (3.5-4.2) |
| `saturated` | 853ecdd | 28,030 (27,470-30,610) | 9.0; 17.0 (16.8-17.8) | 4.4; 8.5 (8.4-9.3) |
| | 0.5.0 | 26,000 (21,250-26,030) | 11.9; 29 (24-36) | 5.6; 17.4 (13.8-20.7) |

`saturated` stores 141,000 rows/s (139,000-144,000), against 107,000 (105,000-119,000). Two points are **worse than in 0.5.0**:

- **`peak`** stores 12% fewer rows per core, and both p99 latencies exceeded 1 s in two of three runs. With [the later fixes](steady-peak.md),
  one run of 120 + 60 s had 30,850 at 46 / 10.9 ms, and one on a contended host 22,730 at 67 / 24 ms.
- **`light`** answers sooner, but stores 19% fewer rows per core.

### Targets

Ratios are rows/s per core over 0.5.0, unless they name PostgreSQL. Pairs are write / read p99 in ms.

| Point | CPU target | Result | Latency target | Result |
|---|---|---|---|---|
| `fleet-rate` | 1.8 times | Missed: 1.31 | 20 / 8 | Writes met, reads missed: 17.8 / 9.0 |
| `fleet-peak` | 27,000 | Missed: 20,500 | 25 / 10 | Missed: 26.1 / 15.1 |
| `peak` | 1.35 times | Missed: 0.88 | 25 / 10 | Missed: 1,679 / 1,237 |
| `bursts` | None | | 25 / 10 | Missed: 42 / 31 |
| `light` | Twice PostgreSQL | Not compared; 1.6 times its best earlier median would miss | 7 / 2 | Missed: 7.7 / 2.9 |

`fleet-peak` used 0.95 cores per node, and `saturated` 5.0 cores in all.

## 0.8.0 against 0.7.0

Commits 064b633 and 0ff713f alternated by the same method, with seeds 8101 to 8103. The vCPUs waited 3 to 5 s in the rounds of 0.8.0, and 4 to 16 s in those of 0.7.0.

| Point | Version | Rows/s per core | Write p50; p99, ms | Read p50; p99, ms |
|---|---|---|---|---|
| `fleet-rate` | 0.8.0 | 14,360 (14,210-14,770) | 11.0; 18.2 (17.0-18.3) | 4.4; 8.7 (8.0-9.0) |
| | 0.7.0 | 13,170 (12,710-14,450) | 11.2; 18.9 (17.2-19.3) | 4.5; 9.6 (8.1-10.4) |
| `fleet-peak` | 0.8.0 | 21,230 (20,300-21,250) | 13.1; 24.2 (23.6-26.1) | 6.2; 13.6 (12.6-15.1) |
| | 0.7.0 | 20,290 (19,040-20,540) | 14.0; 29.3 (24.3-34.6) | 6.7; 17.5 (13.5-21.6) |
| `bursts` | 0.8.0 | 26,120 (22,360-26,150) | 9.9; 23.6 (18.8-23.9) | 4.3; 14.6 (10.2-14.7) |
| | 0.7.0 | 24,610 (24,350-24,790) | 10.1; 25.3 (24.6-28.0) | 4.4; 19.1 (16.1-20.9) |
| `light` | 0.8.0 | 7,800 (7,290-7,870) | 3.3; 7.1 (6.9-7.2) | 1.2; 2.6 (2.4-2.7) |
| | 0.7.0 | 7,820 (7,610-8,380) | 4.0; 7.6 (7.3-7.6) | 1.2; 2.5 (2.3-2.7) |
| `saturated` | 0.8.0 | 28,930 (27,630-29,340) | 9.0; 17.0 (17.0-18.1) | 4.3; 8.5 (8.3-9.3) |
| | 0.7.0 | 27,920 (21,090-29,040) | 9.3; 18.2 (17.2-26.4) | 4.4; 8.8 (8.6-14.6) |

## The summary of b652e790 against PostgreSQL

Commit b652e790 alternated with [PostgreSQL 18.6 with four standbys](../experiments/postgres-comparison/README.md) on **five cores of a busy Xeon virtual machine**, which the generator shared.
[The journal](results-of-0.9.0.md#postgresql) has the commands and every run.

| `light`, three runs | Rows/s per core | Write p50; p99, ms | Read p50; p99, ms |
|---|---|---|---|
| Tidemark | 10,040 (9,090-10,210) | 3.0; 6.7-8.1 | 1.1; 4.1-4.9 |
| PostgreSQL | 3,160 (3,140-3,220) | 1.6; 15-46 | 0.6; 2.1-2.3 |

With one worker instead of four, PostgreSQL [earlier](#fixed-rates) stored a third more rows per core.

| Saturated [shape](../docs/internals/measuring.md#shapes), 200 clients, one run | Rows/s per core over PostgreSQL |
|---|---|
| `messaging` | 2.05 |
| `gets`, the worst | 1.16 |
| `small-deletes` | 1.56, with a read p99 of 22 ms against 46 |
| Geometric mean of 12 shapes | 2.13 |

## The roofline of 0.8.0

CPU time per row over all five replicas, for [a 60 s `peak` run](steady-peak.md#what-remains) of a 0.8.0 build. A write call has 2.07 rows.

| Part | Roofline, µs | Source |
|---|---|---|
| Storage engine | 5.3 | [Its roofline](../docs/internals/performance-engine.md#the-main-job), without the cache of repeated pages |
| Writing the log | 0.4 | 112 value bytes, five times, at 0.65 ns each |
| Sending read results | 3.1 | 4,700 value bytes, assuming the same cost per byte |
| Total | 8.8 | |
| **Measured** | **32.4** | 3.7 times the roofline |

The roofline counts only moving and compressing bytes.
