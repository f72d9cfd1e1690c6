# Release 0.14.0 against 0.13.0 on one machine

**At `fleet-rate` as defined, 0.14.0 is no cheaper than 0.13.0, and its p99 is worse in every run.** The other points gain 5 to 19% in rows per core, with overlapping ranges.

These runs had primaries at the main job's rate. [The present default](room-for-a-burst.md) has none there.

## Method

"New" is `9b39f013`, and "old" is `a886ffa1`. They alternated, three times each, on a virtual machine that ran nothing else: 32 cores of an AMD EPYC, whose host had other tenants.
The new commit's `measure` and generator drove both. Each round had a new seed, equal for both. The points kept their preload and warm-up, and **measured 20 s instead of 30.**

```sh
NEW/bin/measure fleet-rate --servers RELEASE/bin/tidemark --generator NEW/bin/tidemark --duration 20s --seed 1401
```

"No flushes" adds `--node-memory-mib 0`, and "8 shards" adds `--shards-per-node 8`. `fleet-peak` and "8 shards" ran on a second such machine.
The third round of `fleet-rate` adds `--time-table` for both releases, so it includes the probes' load. Latencies are in ms.

## Medians and ranges

| Point | Release | Rows/s per core | Ratio of medians (of each round) | Write p50 | Write p99 | Read p50 | Read p99 |
|---|---|---|---|---|---|---|---|
| `fleet-rate` | Old | 8,877 (8,774-9,511) | | 12.3 | 25.2 (24.2-28.2) | 5.5 | 14.3 (13.9-17.3) |
| | New | 8,514 (8,377-9,021) | **0.96** (0.88-1.02) | 12.3 | 36.6 (33.5-37.6) | 5.7 | 27.3 (24.6-27.8) |
| `fleet-rate`, no flushes | Old | 11,982 (11,388-13,703) | | 11.5 | 19.8 (18.4-22.9) | 4.7 | 10.5 (8.8-12.3) |
| | New | 14,221 (13,415-15,416) | **1.19** (0.98-1.35) | 10.3 | 20.9 (19.1-21.0) | 4.2 | 9.7 (8.8-10.1) |
| `fleet-peak` | Old | 16,475 (16,022-18,161) | | 20.9 | 55.5 (29.6-103.4) | 10.5 | 33.3 (17.5-70.7) |
| | New | 17,870 (16,363-17,933) | **1.08** (0.99-1.08) | 15.0 | 36.1 (34.0-118.8) | 7.3 | 26.0 (24.2-90.1) |
| `fleet-rate`, 8 shards | Old | 12,882 (10,566-13,562) | | 11.2 | 19.1 (17.9-59.6) | 4.6 | 10.4 (9.2-39.7) |
| | New | 13,582 (12,239-13,934) | **1.05** (1.00-1.16) | 10.5 | 20.9 (20.7-21.6) | 4.5 | 10.4 (10.4-11.4) |

## Targets

| Target | Result |
|---|---|
| `fleet-rate`: 1.8 times, within 25 / 10 ms | **Missed.** 0.96 times, at 36.6 / 27.3 |
| The same with 8 shards per node | **Missed.** 1.05 times, at 20.9 / 10.4. Against the old release with 75 shards, on the other machine, it is 1.53 |
| `fleet-peak`: 1.55 times, within them | **Missed.** 1.08 times, at 36.1 / 26.0 |
| One leader on four cores: 200,000 rows/s, within them | Not measured here. [Single runs](threads-follow-load.md) missed the latencies |
| 21 separate machines: 1.5 times. 2,350,000 rows/s on 120 machines | One machine cannot measure them |
| CPU with 25% and 100% cross-shard messages: 1.2 and 2.5 times the default's | Not measured here; see [their entry](cross-shard-cost.md) |

`one-leader`, `light`, `callers`, `saturated` and `fleet-burst` were not run, for lack of time.

## Every run

No checker found a violation. Failed calls are those in the measured time, and those that the generator logged in its whole run, with the warm-up. Tenants are those checked to the end, of 6,000.
The host's wait is the seconds that all virtual CPUs waited for the host during one execution, which held two points and took about 130 s.

| Point | Release | Seed | Rows/s | Rows/s per core | Write p50 / p99 | Read p50 / p99 | Failed calls | Tenants | Flushes | Compactions | Leader transfers | Host's wait |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `fleet-rate` | Old | 1401 | 78,322 | 8,877 | 12.5 / 28.2 | 5.6 / 17.3 | 0; 0 | 959 | 8,218 | 650 | 0 | 68 |
| | New | 1401 | 78,288 | 9,021 | 11.6 / 33.5 | 5.1 / 24.6 | 0; 2 | 959 | 8,306 | 1 | 89 | 5 |
| | Old | 1402 | 78,383 | 9,511 | 11.9 / 24.2 | 5.1 / 13.9 | 0; 0 | 1,905 | 8,046 | 679 | 1 | 5 |
| | New | 1402 | 78,365 | 8,377 | 12.3 / 36.6 | 5.7 / 27.3 | 0; 5 | 959 | 8,215 | 0 | 217 | 10 |
| | Old | 1403 | 78,343 | 8,774 | 12.3 / 25.2 | 5.5 / 14.3 | 0; 0 | 959 | 8,289 | 644 | 1 | 43 |
| | New | 1403 | 78,319 | 8,514 | 12.3 / 37.6 | 5.8 / 27.8 | 0; 0 | 959 | 8,069 | 0 | 97 | 8 |
| `fleet-rate`, no flushes | Old | 1401 | 78,339 | 11,982 | 11.5 / 19.8 | 4.7 / 10.5 | 0; 0 | 959 | 0 | 0 | 1 | 68 |
| | New | 1401 | 78,273 | 14,221 | 10.3 / 21.0 | 4.2 / 9.7 | 0; 0 | 1,905 | 0 | 0 | 0 | 5 |
| | Old | 1402 | 78,384 | 13,703 | 11.1 / 18.4 | 4.5 / 8.8 | 0; 0 | 1,905 | 0 | 0 | 3 | 5 |
| | New | 1402 | 78,369 | 13,415 | 10.6 / 20.9 | 4.3 / 10.1 | 0; 0 | 1,905 | 0 | 0 | 12 | 10 |
| | Old | 1403 | 78,346 | 11,388 | 12.3 / 22.9 | 5.3 / 12.3 | 0; 0 | 959 | 0 | 0 | 0 | 43 |
| | New | 1403 | 78,302 | 15,416 | 10.2 / 19.1 | 4.1 / 8.8 | 0; 0 | 1,905 | 0 | 0 | 0 | 8 |
| `fleet-peak` | Old | 1411 | 176,382 | 16,022 | 33.5 / 103.4 | 17.4 / 70.7 | 0; 0 | 5 | 3,234 | 282 | 0 | 529 |
| | New | 1411 | 176,730 | 16,363 | 25.6 / 118.8 | 14.4 / 90.1 | 0; 0 | 5 | 3,390 | 0 | 1 | 245 |
| | Old | 1412 | 176,332 | 16,475 | 20.9 / 55.5 | 10.5 / 33.3 | 0; 0 | 31 | 3,234 | 294 | 0 | 94 |
| | New | 1412 | 176,463 | 17,870 | 15.0 / 36.1 | 7.3 / 26.0 | 0; 0 | 104 | 3,436 | 0 | 0 | 3 |
| | Old | 1413 | 176,114 | 18,161 | 14.1 / 29.6 | 6.8 / 17.5 | 0; 0 | 216 | 3,213 | 286 | 0 | 11 |
| | New | 1413 | 176,018 | 17,933 | 14.6 / 34.0 | 6.8 / 24.2 | 0; 0 | 429 | 3,421 | 0 | 0 | 5 |
| `fleet-rate`, 8 shards | Old | 1411 | 78,463 | 10,566 | 16.3 / 59.6 | 7.8 / 39.7 | 0; 2 | 243 | 833 | 94 | 1 | 529 |
| | New | 1411 | 78,405 | 12,239 | 11.1 / 21.6 | 4.8 / 11.4 | 0; 0 | 499 | 829 | 0 | 0 | 245 |
| | Old | 1412 | 78,530 | 12,882 | 11.2 / 19.1 | 4.6 / 10.4 | 0; 0 | 1,905 | 799 | 109 | 0 | 94 |
| | New | 1412 | 78,483 | 13,934 | 10.4 / 20.7 | 4.4 / 10.4 | 0; 0 | 1,905 | 830 | 0 | 0 | 3 |
| | Old | 1413 | 78,300 | 13,562 | 11.0 / 17.9 | 4.4 / 9.2 | 0; 0 | 1,905 | 824 | 97 | 0 | 11 |
| | New | 1413 | 78,254 | 13,582 | 10.5 / 20.9 | 4.5 / 10.4 | 0; 0 | 1,905 | 833 | 0 | 0 | 5 |

- **Leadership does not settle at `fleet-rate`.** The new release transferred 89 to 217 leaderships in the measured time, and 13 nodes led in the time table's run, where concentrated cells would have about seven.
  Without flushes it transferred 0 to 12. What triggers the transfers was not traced.
- **The new release compacted once in its nine runs with flushes,** while the old one compacted 268 to 660 MiB in each. Both flushed equally. So the ratios omit whatever the new one compacts later.
- **Two of its three runs of `fleet-rate` had failed calls outside the measured time.** In each, the first was a range delete whose default cutoff was not fixed within 250 ms, about when the warm-up began.
  The other five errors were not recorded. The old release had two failed calls in one run with 8 shards, the first of the same kind, while the host was busy.
- Without flushes the ranges overlap. The old release's best run is the one in which the host delayed it least, and that round's ratio is 0.98.
- **The host's wait favors the new release.** It was higher for the old one in five of six rounds. In the second machine's calmest round, with seed 1413, the ratios are 0.99 at `fleet-peak` and 1.00 with 8 shards.
- At `fleet-peak` the checker kept only 5 to 429 tenants, so those runs are weak evidence of correctness.

## The time table of 20 local nodes

One run of `fleet-rate` for each release, with seed 1403. A pair is p50 / p99. The limit is the latency of bare probes in the same run: the fastest three of five echo, or sync.

| Call | Old | Its limit | Over it | New | Its limit | Over it |
|---|---|---|---|---|---|---|
| Read | 5.50 / 14.3 | 0.43 / 2.27 | 13 / 6.3 | 5.76 / 27.8 | 0.44 / 4.39 | 13 / 6.3 |
| Write | 12.4 / 25.2 | 1.26 / 4.94 | 9.8 / 5.1 | 12.4 / 37.6 | 1.14 / 4.92 | 11 / 7.6 |
| Range delete | 15.9 / 47.1 | The same | 13 / 9.5 | 15.0 / 55.6 | The same | 13 / 11 |
| Server CPU per call, in µs | 112 | 21 | 5.4 | 116 | 21 | 5.5 |

The limit of CPU is [an earlier count](time-table-0.13.0.md#beside-the-limit) on another machine, without flushes.

| In the same run | Old | New |
|---|---|---|
| Echo | 0.37 / 2.42 | 0.35 / 4.42 |
| Bare read through a leader | 1.00 / 3.77 | 0.91 / 5.18 |
| Bare write through a leader | 1.74 / 6.60 | 1.60 / 7.73 |
| The generator's own delay, p99 | 3.20 | 3.98 |

| Stage: mean; p50 / p99 | Old | New | Spent on |
|---|---|---|---|
| `queue`; `coordinate`; `read_wait`: means | 0.00; 0.04; 0.01 | 0.01; 0.03; 0.01 | The loop; routes and cutoffs; earlier writes |
| `write_batch` | 3.14; 3.20 / 8.06 | 3.26; 2.96 / 11.4 | Waiting for its batch |
| `write_commit` | 6.75; 6.14 / 15.9 | 5.58; 4.70 / 22.7 | A quorum's disks and replies |
| `write_apply` | 0.24; 0.20 / 0.88 | 0.50; 0.37 / 2.62 | Computing, or waiting for a worker |
| `write_cross_shard` | 9.82; 9.97 / 28.9 | 14.2; 13.0 / 42.7 | Other shards |
| `read_confirm` | 3.21; 3.04 / 10.5 | 2.80; 2.28 / 15.1 | A quorum's replies |
| `read_queue` | 0.19; 0.09 / 1.80 | 0.41; 0.21 / 3.44 | Waiting for a worker |
| `read_execute` | 0.02; < 0.07 / 0.11 | 0.03; < 0.07 / 0.19 | Computing, and reading tables |

| Half; 90%; the last | Old: 20 leaders | New: 13 leaders | New: 7 followers |
|---|---|---|---|
| A server's mean read | 3.59; 3.77; 3.87 | 3.50; 4.17; 4.35 | |
| A server's mean write | 10.4; 10.7; 11.3 | 9.43; 11.0; 11.1 | |
| Requests per second | 4,054; 4,138; 4,237 | 4,563; 11,158; 11,463 | |
| Computing: user time, in cores | 0.29; 0.31; 0.36 | 0.34; 0.62; 0.62 | 0.16; 0.18; 0.18 |
| Sending: kernel time, in cores | 0.17; 0.20; 0.22 | 0.16; 0.26; 0.28 | 0.07; 0.08; 0.08 |
| A log sync is in progress, in % | 48; 50; 51 | 31; 34; 35 | 21; 26; 26 |
| The mean log sync | 1.97; 2.01; 2.02 | 1.88; 1.96; 1.99 | 0.95; 1.06; 1.06 |
| Threads that wait for a core | 0.11; 0.12; 0.12 | 0.15; 0.21; 0.21 | 0.17; 0.18; 0.18 |
| The loop is idle, in % | 69; 71; 73 | 64; 78; 78 | 86; 87; 87 |
| MB/s sent to peers | 2.97; 3.09; 3.13 | 3.33; 7.44; 7.58 | 0.26; 0.33; 0.33 |
| The whole machine: busy; stolen; MB/s sent | 59%; 0.5%; 473 | 58%; 0.2%; 355 | |

**Requests mostly wait,** for batches and for a quorum's replies. Neither release has a tail among its servers: the last are within 25% of the median.
