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
