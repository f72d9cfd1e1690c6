# Release 0.14.0 with large shards, against 0.13.0

**With each release's default shard count, `fleet-rate` stores 1.58 times the rows per core, within the latency limits. The target of 1.8 is missed.**
About half of that gain or more is the shard count. **The new release compacted in none of the runs,** so every ratio omits what it compacts later.

## Method

"New" is `9ace645e`, and "old" is `a886ffa1`. They alternated three times on virtual machines with 32 AMD EPYC cores that ran nothing else, but whose hosts had other tenants.
The new commit's `measure` and generator drove both. Each round had a new seed, equal for both. The default is 8 shards per node for [the new release](large-shards.md), and 75 for the old.

```sh
NEW/bin/measure POINT --servers RELEASE/bin/tidemark --generator NEW/bin/tidemark --shards-per-node 8 --seed 1501
```

| Machine | Point | Preload + warm-up + duration |
|---|---|---|
| First, calm | `fleet-rate` as defined | 20 + 15 + 30 s |
| | `fleet-peak` | 8 + 10 + 15 s |
| Second, **on a busy host** | `fleet-rate`, short: with the other release's count, and once with its own and `--time-table` | 7 + 12 + 12 s |
| | `fleet-burst` | 5 + 10 + 30 s |

## Medians and ranges

Latencies are in ms.

| Point | Release, shards | Rows/s per core | Write p50; p99 | Read p50; p99 |
|---|---|---|---|---|
| `fleet-rate` | Old, 75 | 9,158 (8,542-9,623) | 12.2; 26.0 (25.1-34.8) | 5.3; 14.7 (14.3-21.9) |
| | New, 8 | 14,491 (14,007-14,528) | 8.1; 18.9 (18.9-19.1) | 4.1; 9.3 (9.2-9.4) |
| `fleet-peak` | Old, 75 | 17,273 (16,934-17,324) | 15.9; 42.0 (38.1-45.6) | 7.7; 26.2 (22.8-27.8) |
| | New, 8 | 21,261 (20,837-21,583) | 11.0; 24.3 (23.8-24.3) | 5.3; 12.6 (12.5-13.2) |
| `fleet-rate`, short | Old, 8 | 11,329 (11,030-12,767) | 12.4; 21.1 (19.7-31.6) | 5.5; 11.5 (10.0-18.8) |
| | New, 75 | 8,277 (7,423-9,326) | 19.8; 151 (38-198) | 8.7; 133 (22-176) |
| `fleet-burst` | Old, 75 | 11,612 (11,148-12,247) | 49; 291 (139-4,653) | 27; 257 (109-4,588) |
| | New, 8 | 15,894 (15,421-18,528) | 17; 58 (32-252) | 8.0; 43 (23-233) |

| Target, within a write / read p99 of 25 / 10 | Result |
|---|---|
| `fleet-rate`: 1.8 times | **Missed:** 1.58 (1.46 to 1.70 by round). The latencies are met, at 18.9 / 9.3 |
| `fleet-peak`: 1.55 times | **Missed:** 1.23 (1.23 to 1.25), at 24.3 / 12.6 |
| `one-leader`: 200,000 rows/s on four cores | **Missed:** 199,455 rows/s at 65 / 45, in one run of 8 s on the busy host. The leader was not pinned; it used 3.66 cores, and its loop was 100% busy |

- **The shard count alone** gives the old release 1.24 times, and 1.39 in its calmest run. With 8 shards on both sides, the new release has 1.28 times, and 1.14 against that run. These ratios compare two machines and two durations.
- **With 75 shards the new release was worse:** 0.90 times the old one's rows per core, with a far higher p99. The busy host may explain that; the old release's one such run there had 7,815 at 154 / 123. A cluster has that count after an upgrade, until its shards merge. It needs a calm comparison.
- **Compaction.** At `fleet-rate` the old release compacted 650 MiB in each run. In the short runs with 8 shards it did not compact either.
- **The host's wait favors the new release** on the first machine. The calmest round has the lowest ratio, 1.46.

## Every run

No checker found a violation, and no call failed in a measured time. "Failed" counts the calls that failed outside it. The first of each run was a [cutoff timeout](bugs/cutoff-timeouts-after-a-preload.md).
The host's wait is the seconds that all virtual CPUs waited during one execution of 110 to 140 s, which held all of a release's points of that seed.

| Point | Release, shards | Seed | Rows/s per core | Write p50 / p99 | Read p50 / p99 | Failed | Flushes | Compactions | Leader transfers | Host's wait |
|---|---|---|---|---|---|---|---|---|---|---|
| `fleet-rate` | Old, 75 | 1501 | 8,542 | 13.1 / 34.8 | 6.0 / 21.9 | 1 | 12,485 | 1,517 | 9 | 78 |
| | | 1502 | 9,623 | 12.0 / 26.0 | 5.1 / 14.7 | 1 | 12,656 | 1,481 | 1 | 17 |
| | | 1503 | 9,158 | 12.2 / 25.1 | 5.3 / 14.3 | 1 | 12,678 | 1,456 | 2 | 34 |
| | New, 8 | 1501 | 14,528 | 8.0 / 18.9 | 4.1 / 9.3 | 0 | 1,276 | 0 | 0 | 8 |
| | | 1502 | 14,007 | 8.3 / 19.1 | 4.2 / 9.4 | 0 | 1,277 | 0 | 0 | 6 |
| | | 1503 | 14,491 | 8.1 / 18.9 | 4.1 / 9.2 | 0 | 1,279 | 0 | 0 | 8 |
| `fleet-peak` | Old, 75 | 1501 | 16,934 | 15.9 / 42.0 | 7.7 / 27.8 | 0 | 2,717 | 18 | 0 | 78 |
| | | 1502 | 17,273 | 15.8 / 38.1 | 7.5 / 22.8 | 0 | 2,755 | 16 | 0 | 17 |
| | | 1503 | 17,324 | 17.8 / 45.6 | 8.5 / 26.2 | 0 | 2,702 | 19 | 0 | 34 |
| | New, 8 | 1501 | 20,837 | 11.0 / 24.3 | 5.3 / 13.2 | 0 | 277 | 0 | 0 | 8 |
| | | 1502 | 21,583 | 10.8 / 23.8 | 5.2 / 12.6 | 0 | 280 | 0 | 0 | 6 |
| | | 1503 | 21,261 | 11.1 / 24.3 | 5.3 / 12.5 | 0 | 276 | 0 | 0 | 8 |
| `fleet-rate`, short | Old, 8 | 1511 | 11,329 | 12.7 / 31.6 | 5.5 / 18.8 | 2 | 431 | 0 | 0 | 950 |
| | | 1512 | 11,030 | 12.4 / 21.1 | 5.6 / 11.5 | 2 | 394 | 0 | 6 | 199 |
| | | 1513 | 12,767 | 11.3 / 19.7 | 4.6 / 10.0 | 1 | 381 | 0 | 0 | 138 |
| | New, 75 | 1511 | 8,277 | 19.8 / 151 | 8.7 / 133 | 2 | 4,260 | 0 | 4 | 185 |
| | | 1512 | 9,326 | 13.0 / 38.4 | 5.6 / 21.9 | 0 | 4,471 | 0 | 9 | 193 |
| | | 1513 | 7,423 | 26.4 / 198 | 12.8 / 176 | 0 | 3,752 | 0 | 2 | 397 |
| The time table | Old, 75 | 1511 | 7,815 | 24.5 / 154 | 11.6 / 123 | 1 | 5,379 | 158 | 0 | 950 |
| | New, 8 | 1511 | 14,387 | 8.6 / 20.5 | 4.2 / 10.3 | 0 | 455 | 0 | 0 | 185 |
| `fleet-burst` | Old, 75 | 1511 | 11,148 | 782 / 4,653 | 737 / 4,588 | 4 | 5,888 | 225 | 103 | 950 |
| | | 1512 | 12,247 | 32.8 / 139 | 17.0 / 109 | 0 | 5,685 | 205 | 165 | 199 |
| | | 1513 | 11,612 | 49.2 / 291 | 27.1 / 257 | 0 | 5,684 | 225 | 203 | 138 |
| | New, 8 | 1511 | 18,528 | 11.1 / 32.0 | 5.2 / 23.0 | 0 | 627 | 0 | 123 | 185 |
| | | 1512 | 15,894 | 16.6 / 58.1 | 8.0 / 43.0 | 0 | 625 | 0 | 75 | 193 |
| | | 1513 | 15,421 | 22.7 / 252 | 11.8 / 233 | 0 | 625 | 0 | 32 | 397 |

## The time table of 20 local nodes

One run each; a pair is p50 / p99. **The host stole 22% of the old release's time and 2% of the new one's,** so the columns do not compare the releases. [An earlier table](time-table-0.14.0-local.md#the-time-table-of-20-local-nodes) has a calm run of the old one.
The limits of latency are bare probes in the same run. That of CPU is [an earlier count](time-table-0.13.0.md#beside-the-limit), without flushes.

| Call | Old | Its limit | Over it | New | Its limit | Over it |
|---|---|---|---|---|---|---|
| Read | 11.6 / 123 | 0.77 / 14.1 | 15 / 8.7 | 4.16 / 10.3 | 0.42 / 1.82 | 10 / 5.7 |
| Write | 24.4 / 154 | 4.65 / 25.7 | 5.3 / 6.0 | 8.64 / 20.5 | 1.07 / 3.20 | 8.1 / 6.4 |
| Range delete | 34.8 / 225 | The same | 7.5 / 8.8 | 10.4 / 25.0 | The same | 9.7 / 7.8 |
| Server CPU per call, in µs | 126 | 21 | 6.0 | 68.5 | 21 | 3.3 |
| The same on the first machine, medians | 108 | 21 | 5.1 | 68.0 | 21 | 3.2 |

| Stage: mean; p50 / p99 | Old | New |
|---|---|---|
| `queue`; `coordinate`; `read_wait`: means | 0.00; 0.09; 0.02 | 0.00; 0.00; 0.00 |
| `write_batch` | 3.05; 2.35 / 15.2 | 3.14; 2.08 / 14.8 |
| `write_commit` | 18.7; 14.8 / 65.0 | 2.51; 2.24 / 8.87 |
| `write_apply` | 0.61; 0.34 / 5.97 | 0.31; 0.28 / 1.00 |
| `write_cross_shard` | 27.9; 22.6 / 112 | 5.10; 4.76 / 15.4 |
| `read_confirm` | 6.84; 5.24 / 31.5 | 0.78; 0.62 / 3.96 |
| `read_queue` | 0.86; 0.27 / 7.86 | 0.21; 0.17 / 0.95 |
| `read_execute` | 0.03; < 0.07 / 0.16 | 0.02; < 0.07 / 0.09 |

| Half; 90%; the last | Old: 20 leaders | New: 7 leaders | New: 13 followers |
|---|---|---|---|
| A server's mean read | 7.72; 8.37; 8.72 | 1.05; 1.09; 1.09 | |
| A server's mean write | 22.5; 23.3; 23.8 | 6.10; 6.30; 6.30 | |
| Requests per second | 3,973; 4,160; 4,187 | 11,248; 13,194; 13,194 | |
| Computing: user time, in cores | 0.28; 0.33; 0.34 | 0.33; 0.35; 0.35 | 0.07; 0.08; 0.08 |
| Sending: kernel time, in cores | 0.21; 0.24; 0.26 | 0.22; 0.24; 0.24 | 0.05; 0.06; 0.06 |
| A log sync is in progress, in % | 69; 70; 71 | 17; 21; 21 | 16; 23; 23 |
| The mean log sync | 4.57; 4.65; 4.67 | 1.09; 1.12; 1.12 | 0.97; 1.00; 1.03 |
| Threads that wait for a core | 0.46; 0.50; 0.51 | 0.06; 0.06; 0.06 | 0.07; 0.09; 0.09 |
| The loop is idle, in % | 56; 59; 61 | 51; 53; 53 | 93; 93; 93 |
| MB/s sent to peers | 2.89; 3.05; 3.07 | 4.89; 5.54; 5.54 | 0.14; 0.16; 0.17 |

Neither release has a tail among its servers. In the new one, a write waits longest for its batch, and the stages cover only a quarter of a read's median.

## Other shapes: an inconclusive check

Both releases ran as simultaneous clusters of `fleet-rate --nodes 9` with 8 shards per node, for 2 + 3 + 6 s, once; `light` and `callers` had their own five nodes.
**Four to six clusters ran at once, which overloaded the machine,** and several missed the offered 35,000 rows/s. The runs show no violation and no failed call in the measured time. Their latencies say little.

| Shape | Rows/s per core: old, new | Ratio | Rows/s | Write p99 | Failed outside the measured time |
|---|---|---|---|---|---|
| `messaging` | 9,497; 10,967 | 1.15 | 31,404; 33,882 | 758; 373 | |
| `3-reads` | 7,101; 8,085 | 1.14 | 28,744; 26,701 | 2,605; 2,179 | 1; 1 |
| `7-reads` | 3,803; 4,226 | 1.11 | 14,767; **11,556** | 5,767; 6,717 | |
| `gets` | 6,849; 7,570 | 1.11 | 19,998; 29,295 | 4,325; 2,982 | |
| `older-pages` | 12,836; 11,729 | **0.91** | 40,655; 35,862 | 1,556; 196 | |
| `one-row` | 7,971; 9,596 | 1.20 | 30,958; 30,701 | 2,884; 3,391 | 0; 1 |
| `long-keys` | 10,365; 9,963 | **0.96** | 39,795; 37,186 | 1,327; 569 | |
| `random-keys` | 10,962; 10,722 | **0.98** | 33,753; 34,483 | 799; 463 | 0; 1 |
| `incompressible` | 9,830; 10,472 | 1.07 | 35,251; 35,576 | 270; 336 | |
| `cold-channels` | 11,258; 12,348 | 1.10 | 36,122; 35,977 | 393; 324 | |
| `hot-channel` | 8,949; 9,053 | 1.01 | 31,356; 35,075 | 1,057; 218 | |
| `small-deletes` | 7,091; 8,135 | 1.15 | 30,337; 32,786 | 2,023; 2,441 | 61; 60 |
| `--tls` | 10,633; 10,982 | 1.03 | 47,532; 40,784 | 2,720; 1,573 | |
| `light` | 7,160; 7,521 | 1.05 | 9,963; 9,949 | 210; 169 | |
| `callers` | 2,585; 2,562 | **0.99** | 2,915; 2,875 | 22.7; 28.2 | |

## 75 shards per node on both sides

An upgraded cluster starts there, and the runs above had a busy host. So `74628bb4` alternated with `a886ffa1` again, with `fleet-rate --shards-per-node 75 --preload 6s --warm-up 11s --duration 10s` and seeds 2301 to 2303.

| In order | Rows/s per core | Write p50 / p99 | Read p50 / p99 | The host's wait, in s |
|---|---|---|---|---|
| Old | 8,715 | 12.3 / 27.9 | 5.4 / 17.2 | 7 |
| New | 9,771 | 12.3 / 28.8 | 5.3 / 14.3 | 70 |
| Old | 9,435 | 12.2 / 27.9 | 5.2 / 16.5 | 29 |
| New | 8,876 | 15.8 / 39.9 | 6.9 / 22.8 | 74 |
| Old | 9,983 | 11.8 / 24.3 | 5.0 / 14.4 | 17 |
| New | 11,993 | 8.7 / 22.4 | 4.1 / 12.4 | 0 |

**The medians are 1.04 times, and the rounds 1.12, 0.94 and 1.20.** The p99 of 150 ms did not recur. Only the last run had primaries: in the other two the host stole time, and the cells stayed spread.
No call failed in the measured time, and no checker found a violation.
