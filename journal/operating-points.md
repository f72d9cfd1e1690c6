# Operating points, and PostgreSQL as the peer

## Problem

The headline figure came from one client, one traffic shape, a high rate and data in memory. Each favors batching or caching, and
the fleet has none of them. The only peer was etcd, which nobody stores messages in. [docs/internals/measuring.md](../docs/internals/measuring.md) has the commands that resulted.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How to drive `0cfa184`, whose nodes the current client refuses | Compile the current generator and checker into that commit, with its own client | A patch that adds only `--clients`: no other shape would have a baseline |
| How to limit an aged node's page cache | Count cached pages with `cachestat`, and evict random extents above the limit. `fincore` showed 84 to 85 MiB of 1,190 MiB, for a limit of 84 | A memory cgroup: more faithful, but it needs privileges |
| How to age a cluster quickly | Scale the memory down, fill through ordinary writes, and reuse the directory | Writing tables directly: their layout would not be the one that compaction produces |
| Where an older page ends | At a cursor per channel, taken from an earlier page | At a random sequence number: the generator knows only those of its own run, so it would never reach aged rows |
| How to check PostgreSQL | The checker with one caller, and a test of the merged statements | A commit order kept in the database: it would add work that its users do not pay for |

## Baseline: `0cfa184` against PostgreSQL 18.6

**These are single runs of 3 s**, after 1 s of preload and 2 s of warm-up. Servers, generator and checker shared five vCPUs of a
32-vCPU AMD EPYC machine with a load average of 50 to 80. They show that the tools work, and the rough ratios. The latencies mostly
measure the machine. No run had an error or a violation. Tidemark had 200 clients, and one with synchronous callers.

```sh
taskset -c 15-19 measure POINT --servers bin/tidemark-0cfa184,postgres --shapes SHAPES --preload 1s --warm-up 2s --duration 3s
```

Each cell has Tidemark's figure, then PostgreSQL's.

| Load | Shape | Rows/s per core | Ratio | Calls/s | Write p99, ms | Read p99, ms |
|---|---|---|---|---|---|---|
| Saturated | `3-reads` | 4,086; 3,702 | 1.10 | 20,415; 23,064 | 135; 260 | 101; 100 |
| Saturated | `7-reads` | 1,752; 2,399 | 0.73 | 17,916; 27,369 | 103; 65 | 95; 81 |
| Saturated | `cold-channels` | 5,095; 16,433 | 0.31 | 15,013; 47,908 | 148; 130 | 136; 16 |
| Saturated | `gets` | 3,352; 10,572 | 0.32 | 18,597; 64,216 | 90; 90 | 76; 17 |
| Saturated | `hot-channel` | 5,205; 8,765 | 0.59 | 14,394; 25,218 | 161; 171 | 140; 82 |
| Saturated | `incompressible` | 5,066; 10,305 | 0.49 | 14,041; 32,044 | 167; 137 | 143; 76 |
| Saturated | `long-keys` | 4,649; 6,506 | 0.71 | 12,658; 23,304 | 287; 125 | 141; 89 |
| Saturated | `messaging` | 5,132; 9,154 | 0.56 | 15,081; 30,093 | 111; 113 | 105; 74 |
| Saturated | `older-pages` | 4,367; 7,198 | 0.61 | 12,795; 24,933 | 152; 93 | 144; 97 |
| Saturated | `one-row` | 3,663; 4,898 | 0.75 | 20,443; 32,287 | 97; 87 | 88; 92 |
| Saturated | `random-keys` | 6,170; 8,202 | 0.75 | 18,559; 28,731 | 106; 101 | 90; 88 |
| Saturated | `small-deletes` | 4,705; 8,000 | 0.59 | 14,288; 26,876 | 102; 111 | 89; 111 |
| 10,000 rows/s | `messaging` | 3,959; 3,463 | 1.14 | 10,247; 10,228 | 37; 41 | 28; 10 |
| 10,000 rows/s | `3-reads` | 3,351; 3,318 | 1.01 | 17,575; 19,853 | 606; 29 | 582; 34 |
| 16 callers | `messaging` | 1,883; 2,714 | 0.69 | 5,047; 5,598 | 14; 16 | 8; 4 |
| 1 caller | `messaging` | 366; 583 | 0.63 | 419; 612 | 11; 8 | 5; 1 |

The geometric mean of the saturated ratios is 0.59.

**The client count decides the saturated comparison.** The expected ratio was about 2. But 1,024 calls over 200 clients and five
nodes leave one call per connection, so the clients batch nothing, while PostgreSQL's one client merges all calls. With `--clients 1`:

| Shape | Rows/s per core | Over 200 clients | Over PostgreSQL |
|---|---|---|---|
| `messaging` | 19,022 | 3.7 | 2.1 |
| `gets` | 13,666 | 4.1 | 1.3 |
| `small-deletes` | 12,189 | 2.6 | 1.5 |

A comparison must therefore state its client count. Only one client on both sides compares equal batching.

In runs this short, `cold-channels` pages are almost empty (0.2 rows). `small-deletes` hides a part of each channel's last 200 messages,
so it measures many tombstones, not a page behind a long run of hidden rows.

## PostgreSQL's worker count

Single runs under the same conditions. Four is the default, because it had the most calls per second, and the lowest latencies at light load.
One worker needs 40% less CPU at light load, so a claim about CPU alone should also be checked with `--postgres-workers 1`.

| Load | Workers | Rows/s per core | Calls/s | Write p99, ms | Read p99, ms |
|---|---|---|---|---|---|
| Saturated | 2 | 9,436 | 25,149 | 118 | 96 |
| Saturated | 4 | 8,877 | 27,910 | 146 | 89 |
| Saturated | 8 | 8,012 | 27,459 | 243 | 79 |
| 16 callers | 4 | 1,727 | 3,495 | 29 | 5 |
| 16 callers | 16 | 1,403 | 3,307 | 19 | 8 |
| 10,000 rows/s | 1 | 5,545 | 10,166 | 40 | 32 |
| 10,000 rows/s | 2 | 3,672 | 10,214 | 65 | 9 |
| 10,000 rows/s | 4 | 3,318 | 10,178 | 13 | 7 |

## How a cluster is aged

The memory of a node is the sum of its `--memory` and its part of the kernel's page cache.

The command applies
the profile's writes and range deletes at full speed until each node's tables are five times that sum. The shards thus grow through
ordinary flushes, and hold the tombstones and receipts of that many rows. With `--dir`, later runs only replace what compaction has saved.

Every 100 ms the command evicts random 2 MiB extents of each node's tables above the limit. That needs Linux 6.5, but no privilege.
It differs from a small machine in two ways: the kernel would keep hot pages longer, and the cache exceeds its limit between evictions.

## Repairs for 0.14.0

Two points measured something else than their name says.

**`saturated` measured its 1,024 calls in flight:** by Little's law, they allow 144,000 calls/s at a mean latency of 7 ms. With 8,192 calls from 24 clients and two
generators, the same five nodes of `a886ffa1` had stored 530,000 rows/s on a 32-core machine. Those are now the point's settings, so its figures do not compare with earlier ones.
`one-leader` has as many calls for a single node. In a first run its loop was 98% busy, and it took every write.

**The fleet points never flushed,** because a node's write buffers held more than a run's rows. `--memory` is the only setting that changes this in the same way for every release.
A compaction needs four tables in a shard, so the rows of a run must fill the buffers about four times. Single runs of `a886ffa1` follow. Counts are for all nodes and the measured 28 s.

| Point | Nodes | MiB | Flushes | Compactions | Rows/s per core | |
|---|---|---|---|---|---|---|
| `fleet-rate` | 5 local | 512 | Some | 0 | 13,350 | Too much memory |
| | 5 local | **256** | 3,662 | 937 | 11,130 | A second run had 3,664 and 945 |
| | 21 servers | **256** | 10,997; 10,805 | 721; 794 | 9,610; 9,460 | Two runs |
| | 21 servers | Default | 0 | 0 | 11,550 | |
| `fleet-peak` | 9 servers | **1,024** | 4,962 | 372 | 21,000 | A commit of 0.14.0 had 5,010 and 373 |
| `fleet-burst` | 21 servers | 256 | 21,249 | 5,932 | 7,650 | 675,000 calls failed |
| | 9 servers | **512** | 5,060 | 384 | 13,480 | Write p99 of 549 ms |
| | 9 servers | Default | 0 | 0 | 16,050 | Write p99 of 253 ms |

The first attempt gave every fleet point 256 MiB. That also shrinks the caches and the budgets for requests, and at five times the rate it probably measured those. The memory now follows the rows of a run.

**The points overstate the cost of flushes,** which is 16 to 18% here. A node of `fleet-rate` flushes about 90 KB 19 times a second; one with full-sized buffers would flush 16 times as much, 16 times as rarely.
Anything that makes flushes fewer, such as larger shards, gains more here than in production. Check such a gain with `--node-memory-mib 0` too. All shards also reach their fourth table at
about the same time, so compactions come in waves, and two releases compare only if the printed counts agree.

## The generator

One generator had ended at 500,000 rows/s on 13 of 32 cores. In a `perf` profile at 95,000 rows/s, where a call took 12 µs, the client's receivers had 46%, its senders 19%, and the
goroutines that generate requests 26%. System calls were 23% and copies of pages 10%. The generator's own functions had 5% each or less, so nothing there is worth tuning.

The generating goroutines were a quarter of the cores, and at most eight. Their share is already above a quarter, and grows when each call has to wake an idle thread. They are now half of the cores.
On four cores that also ran the servers, three pairs of runs went from 102,000, 103,000 and 103,000 rows/s to 114,000, 114,000 and 104,000.
A machine of eight cores gave 62,000 and 104,000 before, 115,000 and 129,000 after, and 92,000 and 174,000 with one goroutine per core. Its host took 32 to 60% of its time, so those runs prove nothing.

**Whether this lifts the ceiling of 500,000 is not measured:** no machine with 32 free cores was at hand. `--generator-processes` avoids it in any case.
The [slow final check](bugs/slow-final-check.md) had another cause.
