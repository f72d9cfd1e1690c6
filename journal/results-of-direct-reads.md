# Release 0.14.0 with direct reads, against 0.13.0

**`fleet-rate` stores 1.53 times the rows per core, and `fleet-peak` 1.17 times. The targets of 1.8 and 1.55 are missed.**
[The previous runs](results-of-large-shards.md) had 1.58 and 1.23, within these rounds' ranges: with data in memory, the work since then shows no measurable gain.
**The new release compacted in none of these runs,** and it collapsed in one, while the host stole 39% of the CPU time. [With 200 GB per node](#200-gb-per-node) it has 1.17 times, and a worse p99.

## Method

"New" is `c341d968` with 8 shards per node, and "old" is `a886ffa1` with 75: each release's default. They alternated three times on a virtual machine with 32 AMD EPYC cores that ran nothing else, but whose host had other tenants.
The new commit's `measure` and generator drove both. Both points had their defined 20 + 15 + 30 s. The first round of `fleet-rate` had `--time-table` for both releases.

```sh
NEW/bin/measure POINT --servers RELEASE/bin/tidemark --generator NEW/bin/tidemark --shards-per-node 8 --seed 4201 -- --read-back=4s
```

## Every run

Latencies are in ms. No checker found a violation. "Stolen" is the CPU seconds that the host withheld during the run's 71 to 82 s, from `/proc/stat`.

| Point | Release | Seed | Rows/s per core | Write p50 / p99 | Read p50 / p99 | Flushes | Compactions; MiB | Leader transfers | Stolen |
|---|---|---|---|---|---|---|---|---|---|
| `fleet-rate` | Old | 4201 | 8,778 | 12.5 / 33.3 | 5.5 / 17.0 | 12,462 | 1,494; 652 | 8 | 33 |
| | | 4202 | 9,573 | 12.2 / 29.7 | 5.2 / 15.9 | 12,547 | 1,251; 547 | 9 | 277 |
| | | 4203 | 9,829 | 11.8 / 25.6 | 4.9 / 13.8 | 12,560 | 1,548; 675 | 3 | 1 |
| | New | 4201 | 15,273 | 8.8 / 19.2 | 3.9 / 9.0 | 1,280 | 0 | 0 | 1 |
| | | 4202 | 13,036 | 9.9 / 21.9 | 4.4 / **11.2** | 1,286 | 0 | **105** | 23 |
| | | 4203 | 14,692 | 9.0 / 19.8 | 4.0 / 9.7 | 1,280 | 0 | 0 | 1 |
| `fleet-peak` | Old | 4201 | 17,723 | 14.1 / 31.7 | 6.8 / 19.3 | 5,253 | 363; 792 | 0 | 1 |
| | | 4202 | 18,728 | 14.5 / 33.0 | 7.0 / 20.2 | 5,267 | 355; 784 | 0 | 1 |
| | | 4203 | 18,282 | 14.0 / 31.2 | 6.7 / 18.8 | 5,270 | 368; 814 | 0 | 6 |
| | New | 4201 | **13,108** | **28,574 / 34,865** | **28,574 / 34,865** | 220 | 0 | 20 | **925** |
| | | 4202 | 23,410 | 10.4 / 26.4 | 5.0 / 12.6 | 589 | 0 | 0 | 1 |
| | | 4203 | 21,327 | 10.9 / 23.3 | 5.1 / 11.5 | 587 | 0 | 0 | 1 |

| Target, within a write / read p99 of 25 / 10 | Result: the ratio of the medians, and each round's |
|---|---|
| `fleet-rate`: 1.8 times | **Missed:** 1.53 (1.74, 1.36, 1.49). The median p99 is within the limits, at 19.8 / 9.7; one run's reads are not |
| `fleet-peak`: 1.55 times | **Missed:** 1.17 (0.74, 1.25, 1.17), at 26.4 / 12.6 |

- **The collapsed run** served 67,150 of 176,000 rows/s, and one call failed. Its logs were not kept, and no old run lost as much time, so the host is the likely cause but not a proven one. The run counts in the medians.
- **Other failed calls** were outside the measured time, in the old release's first two runs of `fleet-rate`. Their reasons were not kept.
- **The calm round,** the third, has 1.49 and 1.17.
- **Leaders moved 105 times** in the new release's worst run of `fleet-rate`, in which the host stole only 1% of the time. The cause was not traced.
- **Compaction** would add [about 8.6 µs per row](direct-reads.md#compactions-in-the-steady-state) to the new release's 68 in the steady state, and 11.4 to the old one's, whose runs include some.

## The time table of 20 local nodes

This is the new release's first run of `fleet-rate`, and its best. Pairs are p50 / p99 in ms. The limits of latency are bare probes in the same run, where an echo took 0.33 / 2.63.
That of CPU is [an earlier count](time-table-0.13.0.md#beside-the-limit), without flushes.

| Call | Tidemark | Its limit | Over it | Bare, through a leader | Over that |
|---|---|---|---|---|---|
| Read | 3.94 / 9.02 | 0.40 / 1.60 | 9.8 / 5.6 | 0.88 / 4.75 | 4.5 / 1.9 |
| Write | 8.77 / 19.2 | 1.05 / 2.80 | 8.4 / 6.9 | 1.45 / 4.20 | 6.1 / 4.6 |
| Range delete | 10.6 / 23.0 | The same | 10.1 / 8.2 | The same | 7.4 / 5.5 |
| Server CPU per call, in µs | 64.5 | 21 | 3.1 | | |

| Stage | Mean | p50 / p99 | Spent on |
|---|---|---|---|
| `write_batch` | 3.93 | 2.69 / 15.2 | Waiting for its batch |
| `write_commit` | 2.01 | 1.73 / 6.95 | A quorum's disks and replies |
| `write_apply` | 0.29 | 0.27 / 1.02 | Computing, or waiting for a worker |
| `write_cross_shard` | 1.89 | 0.22 / 13.2 | Other shards |
| `read_confirm` | 1.01 | 0.86 / 3.70 | A quorum's replies |
| `queue`, `coordinate`, `read_wait`, `read_queue`, `read_execute` | 0.00 | < 0.07 | |

| Half; 90%; the last | 7 leaders | 13 followers |
|---|---|---|
| A server's mean read | 1.02; 1.10; 1.10 | |
| A server's mean write | 6.26; 6.48; 6.48 | |
| Requests per second | 11,409; 13,186; 13,186 | |
| Computing: user time, in cores | 0.31; 0.33; 0.33 | 0.07; 0.08; 0.08 |
| Sending: kernel time, in cores | 0.21; 0.24; 0.24 | 0.05; 0.06; 0.06 |
| A log sync is in progress, in % | 15; 18; 18 | 14; 19; 19 |
| The mean log sync | 0.84; 0.87; 0.87 | 0.76; 0.79; 0.79 |
| Threads that wait for a core | 0.06; 0.07; 0.07 | 0.08; 0.09; 0.09 |
| The loop is idle, in % | 52; 60; 60 | 93; 94; 94 |
| MB/s sent to peers | 4.77; 5.43; 5.43 | 0.13; 0.16; 0.16 |

The servers have no tail. A write waits longest for its batch, and the stages cover only a quarter of a read's median.
[Before](results-of-large-shards.md#the-time-table-of-20-local-nodes), `write_cross_shard` took 5.1 ms, and queueing and executing a read 0.23. The clients' medians hardly changed: a read fell from 4.16, and a write rose from 8.64.

## Other shapes

Here "new" is the earlier `cb7cceb7`, which still had the pacing rule that `13830373` withdrew. Each shape ran **once** per release, one cluster at a time, as `fleet-rate --nodes 9 --preload 3s --warm-up 10s --duration 6s`.
All served the offered 35,000 rows/s, with no violation and no failed call in the measured time. Pairs are old; new. `sessions` did not run.

| Shape | Seed | Rows/s per core | Ratio | Write p99 | Read p99 | Flushes | Compactions | Leader transfers |
|---|---|---|---|---|---|---|---|---|
| `messaging` | 4101 | 8,339; 16,898 | 2.03 | 25.6; 18.8 | 15.9; 8.5 | 1,629; 94 | 0; 0 | 0; 0 |
| `3-reads` | | 6,159; 12,616 | 2.05 | 26.6; 20.4 | 17.3; 9.1 | 1,613; 90 | 0; 0 | 0; 0 |
| `7-reads` | | 4,465; 6,613 | 1.48 | 28.4; 17.7 | 17.8; 11.0 | 1,578; 97 | 0; 0 | 0; 0 |
| `gets` | | 7,368; 15,967 | 2.17 | 23.3; 20.2 | 14.5; 9.0 | 1,398; 147 | 127; 0 | 0; 0 |
| `--tls` | | 8,449; 15,735 | 1.86 | 24.6; 18.4 | 14.2; 7.7 | 1,597; 94 | 0; 0 | 0; 0 |
| `older-pages` | 4102 | 9,433; 15,307 | 1.62 | 22.5; 18.6 | 12.8; 8.7 | 1,655; 91 | 0; 0 | 0; 2 |
| `one-row` | | 7,930; 13,263 | 1.67 | 20.5; **21.8** | 12.7; 10.1 | 1,397; 146 | 126; 0 | 0; 0 |
| `long-keys` | | 7,957; 11,185 | 1.41 | 26.5; 20.4 | 18.2; 10.9 | 2,048; 197 | 146; 0 | 0; 34 |
| `random-keys` | | 9,333; 14,094 | 1.51 | 22.9; 18.6 | 13.6; 8.1 | 1,599; 90 | 0; 0 | 0; 0 |
| `incompressible` | 4103 | 9,355; 17,655 | 1.89 | 23.8; 18.1 | 12.7; 7.2 | 1,562; 40 | 0; 0 | 0; 0 |
| `cold-channels` | | 10,084; 18,292 | 1.81 | 20.6; 17.8 | 11.5; 6.8 | 1,060; 75 | 0; 0 | 0; 0 |
| `hot-channel` | | 7,521; 15,774 | 2.10 | 20.6; 19.2 | 62.5; 9.5 | 1,624; 47 | 21; 0 | 16; 19 |
| `small-deletes` | | 11,956; 10,903 | **0.91** | 18.3; **20.1** | 8.2; **9.7** | 120; 99 | 5; 0 | 0; 7 |

**These ratios do not meet the target of 1.8:** the same traffic has 1.53 at its defined size and duration. Within 6 s the new release flushes less, and the host stole 32 s from the old release's first five runs, against at most 4 s from each other group.
`small-deletes` is worse in rows per core and in both p99s. Its ten tenants leave most of the old release's shards empty, which probably removes the gain of fewer shards.

## 200 GB per node

**Five cloned nodes store 1.17 times the old release's rows per core, with a worse p99 in every round.** Here "new" is `f041dd85`. The releases alternated on another such machine, whose host stole at most 1.3 s of a run.
Each node had 186 GB of [clones](../docs/internals/measuring.md#cloned-nodes), and all runs served the offered 19,600 rows/s, with no violation and no failed call in the measured time.

```sh
experiments/cloned-nodes/build OUT && OUT/make-templates
OUT/measure cloned --servers OUT/current/tidemark --generator OUT/current/tidemark --merge-rates=4.5 --shards-per-node 8 \
  --seed 4301 --preload 35s --warm-up 20s --duration 25s -- --read-back=2s   # old: OUT/baseline/tidemark, a rate of 6, and 75 shards
```

| Release | Seed | Rows/s per core | Write p50 / p99 | Read p50 / p99 | Flushes | The merge's MB/s per node | µs per row | With the model's compactions |
|---|---|---|---|---|---|---|---|---|
| Old | 4301 | 7,989 | 10.9 / 18.3 | 4.2 / 8.5 | 100 | **0** | 125 | 137 |
| | 4302 | 9,661 | 10.4 / 16.6 | 4.0 / 7.3 | 110 | **0** | 104 | 115 |
| | 4303 | 8,390 | 10.8 / 17.7 | 4.2 / 7.9 | 106 | **0** | 119 | 131 |
| New | 4301 | 9,821 | 10.3 / 19.8 | 4.6 / 8.8 | 20 | **0** | 102 | 110 |
| | 4302 | 10,227 | 9.9 / 19.5 | 4.4 / 8.5 | 20 | 4.9 | 98 | 98 |
| | 4303 | 9,322 | 10.2 / 20.1 | 4.6 / 8.8 | 20 | 4.9 | 107 | 107 |

- **The merge that stands in for compactions wrote nothing in four of the six runs,** which flatters them by up to 9%. Why it stalls is still unknown.
  The last column adds [the model's cost](direct-reads.md#compactions-in-the-steady-state) to those four: 11.4 µs for the old release, and 8.6 for the new. It is an estimate, not a measurement.
- The rounds' measured ratios are 1.23, 1.06 and 1.11, and the releases' ranges overlap. With that estimate they are 1.24, 1.17 and 1.22.
- No leader moved, and the busiest node had 20 to 21% of the writes, so the new release had no primary. No new cluster ran beside the clones, so these runs say nothing of the target of 85%.
