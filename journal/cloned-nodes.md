# Nodes of 200 GB and 2 TB

## Problem

Every figure came from nodes with under 2 GB, and the user's have 200 GB. No test machine has that much disk for five nodes, or the 33 hours to write it.

## Design

`BenchmarkAgedShard` ages ten tenants in simulated time, under the release's own policy, and saves their 1.2 GB of tables. With the build tag `clones`, a node links that **template** once for each ten tenants,
and replaces the tenant's digits as it decodes a block. Indexes, caches, open files, the manifest and restarts then have their full size. Each replica adds its clones when it gets its first row,
so the cluster forms and splits as usual, on one machine or many.

What clones cannot show:

- **The checker ignores their rows,** as those of any earlier run.
- **The baseline is [a patched 0.13.0](../experiments/cloned-nodes/README.md),** with a template of its own.
- **All shards have the same age,** so their compactions would all be due together, and each would write real files. They are off. One endless merge instead writes the model's mean rate: 4.5 MB/s, and 11.9 for 0.13.0.
  It copies no block, and it reads only as much as it writes, while real erasures read more.
- **Every read of a clone is cold.** All share the template's pages, so the node evicts them every 50 ms. That takes about 2% of its CPU time, which is counted.
- Upgrades, snapshots and erasure need real data.

`messaging` purges busy channels so often that a node stays below 50 GB. The points `aged`, `young` and `cloned` therefore have `--expiry-share 0.999`, which purges about 1% of the channels a day.

## What they showed

Shares are of the CPU time of five local nodes.

| Gap | Change |
|---|---|
| At 200 GB, **27% and 38 MB/s** searched for shadowed samples, from the start until the end of the run | The manifest keeps the results. In the model a start then reads 0.11 GB instead of 1.0 to 1.2, for the tables since each last commit. |
| 2% rebuilt the set of sampled keys for each search of a write buffer | It is kept until the tables change: 0.9% remains. |
| 0.8% clipped all runs for a page's changes, which only new tables can have | A running maximum of the timestamps skips them. |
| At 2 TB, **5.6%** visited all 50,000 files every 100 ms, under the mutex that ends each read | Only released files are visited. |
| At 2 TB, 1.5% estimated freed space and summed tables on the loop | One pass over the samples instead of three; totals per version |
| Bounded tables made five times the files, and a start read their metadata one request at a time | A shard prefetches the ends of all its tables. `BenchmarkColdOpen` takes 64 to 79 µs per table instead of 175 to 209, which is 2 s instead of 6 for 2 TB of full tables. |
| A file was opened under the mutex of all open files | It is opened outside. |

The stored shadows serve only estimates of space, and have timestamps but no keys. A reference that does not fit its table's samples is searched again.
`TestStartKeepsTheShadowedSamplesAndSearchesOnlyNewerTables` and `TestEarlierClusterVersionGetsNoFieldOfBoundedTables` cover restarts and mixed releases. A split or a snapshot searches as before.

## One machine

`measure cloned --preload 5s --warm-up 8s --duration 12s`: five nodes of 187 GB on five cores of a busy machine, with 8 shards each in both releases. No call failed, and no checker found a violation.
**No run flushed,** for lack of disk. The new cluster ran at the same time as the cloned one, on the same cores, and 0.13.0 ran alone after them. So only the first two compare in latency.
A page had 39 or 40 rows in the new cluster, and 49 with clones.

| Rows/s per core, in each round | 187 GB | New cluster | Ratio | 0.13.0 with 186 GB |
|---|---|---|---|---|
| A quarter of the pages are older ones | 9,840; 10,101; 10,568 | 18,565; 18,999; 19,162 | **0.53 to 0.55** | 8,830; 9,176; 9,692 |
| Their write p99, ms | 35; 36; 38 | 33; 29; 31 | | 24; 28; 25 |
| Their read p99 | 22; 23; 26 | 20; 16; 20 | | 14; 14; 14 |
| Only newest pages, as in `messaging` | 13,773; 14,234 | 19,189; 20,367 | **0.70 to 0.72** | Not run |

Before the changes above, one run with older pages had 5,719, and the next one, after the first three, had 8,770.
With 1.87 TB, 30 s of warm-up and the merge rate of 200 GB, one run alone had 7,540 rows/s per core, and p99s of 27 and 15 ms.

## Separate machines

Each row had its own five servers and one generator, of four cores each, for one run of 15 s after 10 s of warm-up. The runs were ended during the checkers' last reads, so they have no CPU time and no final check.
Until then no call had failed, and no checker had found a violation. Latencies are the median and the worst of each second's p99, in ms.

| Per node | Rows/s | Write | Read |
|---|---|---|---|
| A new cluster | 19,600 | 28; 33 | 18; 24 |
| 200 GB | 19,600 | 33; 63 | 26; 56 |
| 200 GB, only newest pages | 19,600 | 28; 43 | 20; 37 |
| 200 GB, 0.13.0 | 19,500 | 27; 36 | 18; 28 |
| 2 TB, merging 8.6 MB/s | 19,500 | 44; 79 | 35; 71 |
| 1 TB, merging 35 MB/s, with 5% older pages: the load of 24 machines | **50,000 of 98,000** | 15,700; 18,600 | 15,600; 18,600 |

## Targets

These are the results before [direct reads](direct-reads.md), which has the later ones.

| Target | Result |
|---|---|
| 760 GB written per day | Met in the model: 755 with the workload's values. Text takes 870. |
| 1,000 GB at 1.9 TB | Missed: 1,320 with text |
| 85% of a new cluster's rows per core at 200 GB | **Missed:** 53 to 55% with older pages, and 70 to 72% without. It is 1.09 to 1.11 times 0.13.0. |
| A write p99 at 2 TB within twice a new node's | 1.5 times, in one run without flushes |
| 1.2 disk requests per cold page | 1.13 to 1.19 in the model at 200 GB, 1.3 at 1 TB and 1.7 at 1.9 TB |
| 24 machines with 1 TB each | **Missed** |

## What stands in the way

- **A cold page costs the kernel 44 µs, and the merge 0.035 cores.** Those alone leave at most 82%. Of the cloned node's CPU time, another 12% searches and decodes runs, 5% switches threads, 2.5% is the eviction of the template, and 2% collects garbage.
- **A cold read runs up to three times:** on the loop, in a shared task that starts its disk requests, and in a task of its own. Each attempt descends all nine runs. A scan that resumes would save about 5%; none was built.
- **1 TB at five times the rate did not start from cold caches.** Its rate rose from 30,000 to 64,000 rows/s within the run, with some seconds near zero. The likely limit is the read workers, because each channel's first page reads
  the indexes of all runs. It was not profiled, and the generator may have been a limit too. Try a warm-up at a lower rate first, and then loading a new leader's indexes ahead.
- **At 1.9 TB an erasure reads every window:** 2.5 TB a day and 0.07 cores, or 3.2 TB and 0.16 with text. Half of that time looks up new keys, whose false positives of 2% reach every part of a window.
  By calculation, reading single blocks for those costs as much as it saves.
- On separate machines, 0.13.0 had the lower p99 at 200 GB. Those were other machines, and one run each.
