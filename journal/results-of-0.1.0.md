# Test results of release 0.1.0

These runs were made on release 0.1.0 and on the commits before it. They are kept as a baseline, and do not describe the current code.
The limits on failover time were looser than they are now.

## Chaos scenarios

No scenario reported a violation. Six missed a limit on time in at least one run.

The nodes, the generator and the checker had 16 vCPUs of a 32-core AMD EPYC virtual machine, with data in memory, while another
scenario ran on the other 16. These runs have seeds from 1, at commit `caef04b`. A cell has the longest write of each run, in ms.

| Scenario | At the fault | When the nodes return | Limit holds |
|---|---|---|---|
| `leader-kill` | 177, 122, 259 | 160, 86, 224 | 3 of 3 |
| `leader-pause` | 651, 684, 970 | 146, 220, 1,630 | **2 of 3** |
| `leader-partition` | 655 | 708 | 1 of 1 |
| `stalled-disk` | 905 | 716 | **0 of 1** |
| `two-nodes`, both paused | 630, 638, 663 | 634, 264, 425 | 3 of 3 |
| `two-nodes`, both killed; then one killed and one cut off | 2,457, 1,957, 2,834 | 3,063, 2,686, 4,095 | **0 of 3** |

The waits of `two-nodes` grow with each fault of a run. The cause is not isolated; in earlier runs that missed, the three remaining nodes
did not keep up with the load. With the whole machine to itself, at `bace1e4`, it held with at most 737 ms.

`overload` held every limit in **3 of 4** runs with seed 1, at peaks of 136,000 to 147,000 rows/s and a load average of 45. It served
80 to 92% of its peak, in at most 468 of 512 MiB. Its write p99 5 s later was 46, 54 and 86 ms in the runs that held, and 112 ms
against a limit of 63 ms in the other. One more run, under the conditions above, held with 24 ms.

The others ran once, unless noted. Those marked † ran on a busy machine, at earlier commits from `6c9a870` on.

| Scenario | Measured | Limit holds |
|---|---|---|
| `kill-all`, `random`, `checkpoint`, `old-disk`, `empty-disk`, `corrupt-table` | Every check passed | Yes |
| `corrupt-log`, `corrupt-manifest`, `three-corrupt-disks`, `failed-fsync` † | Repaired, waiting or stopped, as expected | Yes |
| `full-disk` † | Space returned 6 s after the purge | Yes |
| `slow-disks` †, four runs | A write succeeds 12 to 16 s after the leader is killed; a read 20 to 22 s after a reboot of all nodes | Yes |
| `ties` | 66,000 ties per minute in one shard; 46,400 across shards | Yes |
| `purge-race` | Late-write window of 0.7 to 1.4 ms at p99, with leader kills and clock skew too | Yes |
| `erasure` | Reported after 20 to 21 s, with a deadline of 24 s | Yes |
| `promotion`, three runs alone at `4b42ab0` | 0.37 to 0.45 s in 75 shards; 0.50 to 0.59 s in one | Yes |
| | 10.0, 12.4 and 11.1 times the time of a tenth of the backlog, which [needs no flush](chaos-scenarios.md#where-a-promotions-time-goes) | **2 of 3** |
| `overlap` | Worst ratio 1.04 at p50; at p99, 1.98 for latest gets and at most 1.21 for the other reads. The first page held its limit | **No** |
| `slow-follower` † | Write and read p99 at most 0.90 times normal; 1.15 and 1.36 during a rebuild | Yes |
| `lagging-follower` † | Write and read p99 1.36 and 1.38 times normal; a lag of 14 s ended in 2 s | Yes |
| `outage` † | The backlog drained in 2.9 s | Yes |
| `steady` † | No election in 30 minutes at `6a319b3`, at the peak of 8 shared vCPUs and the disk: 96,000 rows/s | Yes |
| `grow` † | The highest node is 1.14 times the mean | Yes |
| `rolling-restart` † | Longest write 59 ms; 49 ms undisturbed | Yes |

## Audit

The auditor was written, and the code was reviewed, by a model that wrote none of the engine: [the review](audit.md) is model-labelled.

The figures are from one default run on commit `4b42ab0`, on a shared 32-core AMD EPYC virtual machine with a load average
of 10 to 43. It passed.

| Promise | Checks, all without a violation |
|---|---|
| `rule` | 113,156 |
| `replicas` | 83,205 |
| `freshness` | 93,205 |
| `write-order` | 90,377 |
| `cutoff` | 7,097 |
| `retries` | 9,252 |
| `preconditions` | 10,280 |
| `names` | 918 |
| `receipts` | 6,865 |
| `erasure` | 42 |
| `import` | 356 |
| `limits` | 17,045 |
| `recovery` | 51 |
| `links` | 125 |

| The run had | Count |
|---|---|
| Faults; split commands; move commands | 35; 12; 75 |
| Writes; reads; rows compared | 92,955; 196,359; 1,615,875 |
| Puts that tied with a cutoff | 2,662 |
| Abandoned writes that applied wholly; not at all | 3,130; 1,304 |
| Puts sent while a purge of their key ran; those at or below its cutoff | 13,069; 941 |
| Scans served from a cached page | 31,357 |
| Probes that exposed an old copy despite its witness | 443 |
| Calls relayed to a leader | 3,330 |
| Snapshots; compactions; blocks that those copied | 283; 1,593; 23,979 |
| Seconds from the last purge to its erasure report | 46 |

Builds with one defect each
failed, in runs with `-duration 1s`. The first seven were built at commit `41a7d27`.

| Defect | Broken promises |
|---|---|
| A version at the cutoff survives | `rule`, `replicas`, `preconditions`, `import` |
| Retries are not recognized | `rule`, `replicas`, `retries`, `preconditions`, `names` |
| The cutoff comes from the first voter that answers | `cutoff` |
| Reads do not wait for prepared writes | `rule` |
| A restarted replica trusts its disk | `rule`, `replicas`, `freshness`, `receipts`, `erasure`, `recovery` |
| Leaders do not confirm latest reads | `freshness` |
| Nodes report erasure without regard to their files | `erasure` |
| A witness counts despite a later rejoin | `rule`, `replicas`, `retries`, `erasure`, `recovery` |
| A cached page ignores new tombstones, or point deletes | `rule`, `replicas` |
| A leader logs the retry of an applied write | `erasure` |
| A follower does not relay a write of over 1,024 mutations | `links` |

### Known limits

None has changed an answer in a run within the [fault model](../docs/semantics.md#fault-model).

| Case | Consequence |
|---|---|
| Three voters restart, one from an old copy, while the two that hold the latest writes are paused | Recovery after the pause took 7 s and 24 s in 2 of 56 trials, and at most 1.2 s in the others. |
| A removed replica has logged a split, and within 10 s reaches no former peer or cannot apply it | It discards the split-off rows, which then have one copy fewer until the new shard sends a snapshot. |
| Three of a shard's disks are restored together from copies of stopped nodes, without their witnesses | That is outside the fault model, and no node can notice it. Acknowledged writes may be lost. |

## Large clusters

These come from `tidemark-chaos run SCENARIO` under the `messaging` profile, with no checker
violation. All nodes shared one 32-core machine and one disk with other work, at load averages of 35 to
370, so times are upper bounds and latencies say little. [performance-fleet.md](../docs/internals/performance-fleet.md)
has runs on separate machines.

### `grow`: 10,000 rows/s, no failed call

| Nodes | Shards | Balanced within | Highest node to the mean: bytes | Leader load |
|---|---|---|---|---|
| 5, from one shard | 12 | 28 s | 1.00 | 1.10 |
| 30 | 73 | 30 s | 1.13 | 1.12 |
| 10, after 12 s of decommissioning | 73 | 11 s | 1.06 | 1.06 |

Each figure is the worse of seeds 1 and 2. The times include two intervals of 5 seconds that confirm the balance. The limit is 1.25.

### `fleet`: 120 nodes, 9,000 nearly empty shards, 5,000 rows/s, `--repair-delay 20s`

| Step | Result |
|---|---|
| Pre-split | 6.6 s |
| Idle node with 376 replicas (median) | 1.4% of a core; 47 MiB |
| Offboarding a tenant of 200 shards while it is written | 0.10 s |
| One range delete over all 9,000 shards | 1.2 s |
| Two nodes killed | Every shard serves; five replicas again after 23 s; longest write 0.16 s |
| A zone killed, and one more process restarted | Every shard serves; five replicas again after 30 s; longest write 0.56 s |
| The zone returns | At most two replicas in a zone after 26 s; longest write 1.03 s |
| The directory's majority killed | The 8,917 probed shards that keep a majority serve |

### `rolling-restart`: 9 nodes, 90 shards, 20,000 rows/s, no failed call

[The table above](#chaos-scenarios) has the longest write.

### `thousand`

The full scenario has not passed on one machine: 1,000 processes form a cluster in 9 to 14 s, but the
pre-split saturates the cores and the disk. With `--short` (390 shards), the idle median node and the
directory's leader compare as follows.

| Nodes | Connections | Sent | Leader's connections | Leader sends | Leader's CPU |
|---|---|---|---|---|---|
| 40 | 17 | 10.3 KB/s | 39 | 17 KB/s | 2.5% |
| 120 | 17 | 10.3 KB/s | 119 | 32 KB/s | 4.1% |

### 900 nodes in virtual time

900 whole nodes pre-split into 9,000 shards in 27 s with 721 moves, move nothing more, and serve
(`go test ./internal/directory -run TestLargeCluster -nodes 900`; 6 minutes, and 16 GiB at 1,000 nodes).

These figures come from a model of the planner with noisy usages, in which one node at a time misses its reports
(`go test ./internal/placement -v -run Fleet -minutes 30`). They are not from real machines.

| Load on 900 nodes and 9,000 shards | Moves |
|---|---|
| Even, also after a change of the directory's leader | None |
| The hot channels of `messaging`, first 3 minutes | 669; the highest node falls from 3.25 to about 1.5 times the mean requests |
| The next 17 minutes | 0 to 7 per minute |
| Then a new leader of the directory every minute | 1 in 10 minutes |

At that size a plan takes 7 to 19 ms off the event loop (`BenchmarkMakeFleetPlan`), and the service's longest
callback on the loop 19 ms (`BenchmarkServiceStep`).

## Export and import

For 1,000,000 rows of 220 bytes in one shard, with five nodes and the command on 16 shared cores of an AMD EPYC virtual
machine (one run of `time tidemark ...`):

| Command | Seconds |
|---|---|
| `export` | 2.2 |
| `import` into an empty span | 7.4 |
| `import --overwrite` | 5.5 |
| `import` when every row exists | 12.3 |

## Performance of five nodes

These runs had few clients, which favors batching.

### Method

Five nodes and the generator share one otherwise idle virtual machine on a shared host: 32 AMD EPYC vCPUs,
125 GiB of memory, loopback, and fsync to ext4 on **one** virtual disk. The data fits in the page cache.
Load is open-loop, and latency runs from a call's scheduled start. Unless noted, each row is one run on a
new cluster, with no failed call and no checker violation.

```sh
tidemark local start --dir d --history 30s --erasure-deadline 2m
tidemark workload run --rate RATE --retention 60s --tenants 6000 --warm-up WARM_UP --duration DURATION
tidemark local stop --dir d --kill
```

### Messaging

Steady state at 250,000 rows/s on commit `df2a50d`: 150 s of warm-up, which outlasts the retention, the history and
the erasure deadline, and 60 s of measurement. The seeds were drawn at random. A read returned 49 rows. Each run ended
with 12 shards, and a node had 2.7 GiB of tables, 1.5 GiB of log and 3.4 to 3.9 GiB of resident memory.

| Seed | Cores | Rows/s per core | Write p50 / p99, ms | Read p50 / p99, ms | Longest write, ms |
|---|---|---|---|---|---|
| 31 | 8.1 | **30,950** | 6.1 / 15.4 | 3.9 / 7.7 | 65 |
| 961 | 8.6 | **28,955** | 6.5 / **67.6** | 4.0 / **10.9** | 500 |
| 711 | 7.5 | **33,442** | 7.1 / **76.8** | 3.8 / **16.9** | 387 |

Every run meets the CPU target, but **two of the three miss both latency limits**. In the run with seed 961 the vCPUs waited
281 s for the host, against 4 s in the others. The cause for seed 711 is not known; writes suffered most, which points to the disk.

At 120,000 rows/s, commit `878e75b` needs 3.0 times the CPU: see [the alternating runs](baseline.md).

### Latency against throughput

![p99 latency against offered rows per second](latency-throughput.svg)

These runs measure seconds 15 to 25 of a new cluster, at the same commit, on memory that earlier runs had used. The
[first use of a virtual machine's memory](write-buffer.md) can be slow enough to raise the p99 tenfold while the heap grows.

| Rows/s | Rows/s per core | Write p50 / p99, ms | Read p50 / p99, ms |
|---|---|---|---|
| 50,000 | 15,368 | 4.1 / 12.2 | 2.8 / 6.0 |
| 100,000 | 24,684 | 4.8 / 14.8 | 3.0 / 6.4 |
| 200,000 | 33,859 | 6.0 / 20.6 | 3.7 / 10.8 |
| 300,000 | 39,762 | 6.4 / 21.5 | 3.8 / 12.2 |
| 400,000 | 41,730 | 7.5 / 27.1 | 4.3 / 18.3 |

A read waits for the client's batch and three cycles; [`--cycle-interval`](event-loop.md) trades CPU for that wait.

### Ingest

`--profile ingest`:

| Data on | Offered rows/s | Warm-up + duration | Acknowledged | Cores | Rows/s per core | Write p50 / p99, ms |
|---|---|---|---|---|---|---|
| The disk | 500,000 | 130 + 30 s | 494,293 | 8.4 | 58,810 | 1,090 / 7,012 |
| The disk | 1,000,000 | 40 + 20 s | 378,562 | 5.6 | 68,090 | 10,486 / 15,008 |
| tmpfs, so without durability | 1,000,000 | 40 + 20 s | 999,250 | 14.5 | 68,742 | 12.9 / 44.3 |

The CPU target is met. **1,000,000 rows/s is missed on this disk**, and no run meets the write limit. That rate needs
1.1 to 1.7 GB/s for five replicas. The disk took it for the first 18 s, and then fell to about 530 MB/s for long periods.

### Other targets

| Case | Target | Measured |
|---|---|---|
| Write p50 of one client with one write at a time, over the round trips and fsync alone | 1.5 times | 1.2, 1.4 and 1.2 times: 0.74, 0.96 and 0.70 ms against 0.60, 0.71 and 0.60 ms |
| CPU per write call and its read, on 18 nodes with 375 replicas and 2,083 write calls/s each | 250 µs | **Missed:** 371 to 373 µs in three runs, with [a flat profile](event-loop.md#what-is-left) |
| Restart of a killed node with 375 replicas and a full log of 1.5 GiB, on a busy machine | 10 s | 3.5, 2.9 and 3.1 s |

The single client is `workload run --profile ingest --concurrency 1 --cross-shard-share 0 --rows-per-range-delete 0`,
and its floor is [`experiments/latency-floor`](../experiments/latency-floor). A restart is the time of `tidemark local start`
after `local stop --node N --kill`, on a cluster with default settings that
`workload run --profile ingest --shards 375 --rate 300000 --tenants 6000 --duration 60s` filled. The 18 nodes have default settings and
`workload run --shards 1350 --rate 77600 --warm-up 25s --duration 15s`.

### Roofline

CPU time per row over all five replicas, for the median steady-state run. A write call has 2.07 rows.

| Part | Measured, µs | Roofline, µs | Source |
|---|---|---|---|
| Storage engine | 10.6 | 5.3 | [Its own benchmark](#the-main-job), which has no page cache |
| Writing the log | Not separated | 0.4 | 112 value bytes, five times, at 0.65 ns each |
| Sending read results | Not separated | 3.1 | 4,700 value bytes, assuming the same cost per byte |
| Everything but the engine | 21.7 | 3.5 | The total less the engine; the sum of the two rows above |
| **Total** | **32.3** | **8.8** | |

The roofline counts only moving and compressing bytes. The gap outside the engine is Raft, decoding, system calls
and wake-ups, much of it paid per cycle: this is why rows per core rise with the load.

## Interfaces and etcd

Five processes on one 32-vCPU virtual machine, with 10 shards and data in memory.

### Against etcd

```sh
cd experiments/etcd-comparison
CGO_ENABLED=0 go run . --rounds 3 --tenants 1000 --warm-up 30s --duration 30s \
  --runs etcd:256,etcd-batched:1024,tidemark@250000
```

The `messaging` profile on etcd 3.7.4 and Tidemark alternately, with the same generator and checker, on an otherwise idle
machine with fsync on one virtual disk. [The comparison's README](../experiments/etcd-comparison/README.md) says how etcd
is tuned. Each cell lists three rounds; no run had an error or a violation.

| System | Load | Rows/s | Rows/s per core | Write p99, ms | Read p99, ms |
|---|---|---|---|---|---|
| etcd | 256 calls in flight | 14,023 / 16,359 / 15,338 | 1,052 / 1,102 / 1,080 | 61 / 61 / 67 | 162 / 84 / 97 |
| etcd, calls merged into transactions | 1,024 calls in flight | 12,596 / 13,688 / 14,117 | 1,757 / 1,925 / 1,992 | 126 / 120 / 127 | 178 / 160 / 161 |
| **Tidemark** | 250,000 rows/s offered | 250,077 / 250,079 / 250,063 | **32,918 / 32,936 / 37,027** | 17.7 / 15.5 / 18.0 | 8.4 / 8.4 / 8.2 |

Tidemark stores 30 to 34 times as many rows per core as etcd with its own client, and 17 to 19 times as many as etcd with
merged transactions, at a lower p99 than either. A read returned 42 to 44 rows from etcd, and 50 from Tidemark.

etcd is saturated; more calls in flight raise its rows per core further, at a higher latency. Tidemark is at a rate that
meets its latency targets. The factor comes from batching, and is far lower under light load:
[the journal](etcd-comparison.md) has both cases.

### Method of the remaining figures

They are medians of three short runs on 16 vCPUs of a machine that was **shared with other work**, with the data in
memory files, so without the cost of fsync. The fastest run of a cell was typically 1.6 times the slowest, and up to 7
times. They show orders of magnitude, and which interface is cheaper; they do not rank similar operations.

```sh
export CGO_ENABLED=0 TMPDIR=/dev/shm
go test ./benchmarks -run '^$' -bench Operations -benchtime 700ms   # add -tls for mutual TLS
go test ./benchmarks -run '^$' -bench 'RangeDeleteSize|Workloads' -benchtime 1x
```

### Each operation through each interface

*Unary* is a generated gRPC stub that calls the shard's leader, and *forwarded* one that calls another
node. *Command* starts one `tidemark` process per call. Puts have random keys and one row per shard.

Median latency in ms, with one call at a time:

| Operation | Go client | Unary | Forwarded | Command |
|---|---|---|---|---|
| Get | 0.63 | 0.96 | 1.1 | 25 |
| Newest 50 rows | 0.73 | 0.90 | 1.2 | 24 |
| Newest 50 rows, TLS | 1.6 | 2.2 | 2.4 | 41 |
| Scan of 10,000 rows | 7.2 | 18 | 29 | 52 |
| Scan of 100,000 rows in 10 shards | 82 | 240 | 320 | 320 |
| Put, 10 B | 0.80 | 1.5 | 1.7 | 25 |
| Put, 200 B | 1.0 | 1.8 | 2.7 | 27 |
| Put, 200 B, TLS | 1.5 | 2.7 | 2.2 | 41 |
| Put, 200 B with a 1 KiB key | 1.4 | 1.6 | 1.7 | 29 |
| Put, 16 KiB | 1.2 | 2.0 | 2.4 | 28 |
| Put, 1 MiB | 8.8 | 10 | 11 | 59 |
| Batch on 2 shards | 6.8 | 11 | 14 | 39 |
| Batch on 10 shards | 4.9 | 6.0 | 7.1 | 37 |
| Range delete in 1 shard | 1.9 | 2.7 | 4.6 | 47 |
| Range delete on 2 shards | 9.3 | 11 | 8.3 | 75 |

Calls per second in a closed loop of blocking callers, with the CPU time of all five nodes per call:

| Operation | Callers | Go client | Unary | Forwarded |
|---|---|---|---|---|
| Get | 256 | 190,000 (27 µs) | 56,000 (79 µs) | 51,000 (89 µs) |
| Newest 50 rows | 256 | 71,000 (51 µs) | 43,000 (110 µs) | 40,000 (130 µs) |
| Newest 50 rows, TLS | 256 | 42,000 (80 µs) | 29,000 (130 µs) | 28,000 (170 µs) |
| Scan of 10,000 rows | 16 | 880 (4.3 ms) | 340 (8.6 ms) | 270 (16 ms) |
| Scan of 100,000 rows in 10 shards | 4 | 29 (53 ms) | 11 (120 ms) | 7.4 (190 ms) |
| Put, 10 B | 256 | 150,000 (34 µs) | 57,000 (110 µs) | 57,000 (110 µs) |
| Put, 200 B | 256 | 70,000 (65 µs) | 41,000 (130 µs) | 44,000 (130 µs) |
| Put, 200 B, TLS | 256 | 68,000 (70 µs) | 37,000 (130 µs) | 32,000 (150 µs) |
| Put, 200 B with a 1 KiB key | 256 | 52,000 (110 µs) | 46,000 (160 µs) | 35,000 (160 µs) |
| Put, 16 KiB | 64 | 6,900 (1.0 ms) | 9,500 (700 µs) | 6,500 (1.1 ms) |
| Put, 1 MiB | 8 | 140 (59 ms) | 140 (63 ms) | 110 (60 ms) |
| Batch on 2 shards | 256 | 11,000 (420 µs) | 13,000 (480 µs) | 12,000 (460 µs) |
| Batch on 10 shards | 256 | 6,100 (880 µs) | 6,500 (1.1 ms) | 7,000 (1.0 ms) |
| Range delete in 1 shard | 64 | 12,000 (460 µs) | 7,600 (620 µs) | 8,000 (580 µs) |
| Range delete on 2 shards | 64 | 3,200 (1.7 ms) | 3,800 (1.4 ms) | 3,000 (1.5 ms) |

The largest gaps are a batch across shards, which takes four rounds of replication and about six times the CPU of a put,
and 1 MiB values, whose p99 was 224 to 416 ms with 8 callers of the Go client.

### Range deletes against the rows covered

One call at a time in one shard, each on a span of live rows. The cells list the three runs, in ms.

| Rows covered | Calls per run | p50 | p99 |
|---|---|---|---|
| 1 | 200 | 1.5 / 2.3 / 6.5 | 11.0 / 6.6 / 24.8 |
| 100 | 200 | 1.4 / 2.2 / 6.1 | 3.7 / 6.9 / 17.2 |
| 10,000 | 200 | 1.4 / 2.2 / 6.3 | 3.8 / 7.3 / 17.7 |
| 1,000,000 | 5, so the p99 is the maximum | 1.4 / 3.2 / 6.8 | 4.0 / 8.6 / 15.7 |

The time does not grow with the rows. A purge of shards that together exceed [`--max-size`](../docs/purges.md#limits) first counts them.

### Variations of the workload

Each variation saturates a new cluster for 5 s after 6 s of warm-up, with 1,000 tenants and 2,048 calls in flight. No run
had an error or a violation.

| Variation | Rows/s | Rows/s per core (range) | Write / read p99, ms |
|---|---|---|---|
| `messaging` | 227,000 | 31,200 (21,900 to 42,400) | 31 / 20 |
| `ingest` | 336,000 | 51,200 (44,900 to 66,500) | 35 |
| One channel has 15% of the traffic | 205,000 | 29,300 (23,300 to 36,300) | 32 / 24 |
| 6 reads per write | 89,000 | 11,800 (10,500 to 13,100) | 23 / 15 |
| Every message crosses shards | 87,000 | 14,900 (11,700 to 16,700) | 112 / 28 |
| Edits with preconditions | 210,000 | 25,900 (21,300 to 28,700) | 37 / 25 |
| 100 times the range deletes | 163,000 | 24,300 (22,800 to 28,600) | 45 / 31 |
| Messages of 4 KiB | 39,000 | 4,250 (3,960 to 5,310) | 270 / 274 |

## Storage engine

Medians of three runs on a busy 32-vCPU virtual machine.

### The main job

```sh
go test ./internal/lsm -run - -bench Messaging -benchtime 1x -seed 2    # and seeds 3 and 4
```

The benchmark is one node of five, in steady state, at a quarter of the main job's size: 62,000 rows/s of simulated time,
10 shards, 690 MiB of tables, 192 MiB of write buffers, 30 s of history and 60 s of retention. It rewrites each shard about
once a minute, as a 2-minute erasure deadline requires. Its scans bypass the cache of repeated pages.

| CPU time | Measured | Roofline | The roofline counts |
|---|---|---|---|
| Put, per row | 112 ns | 35 ns | 2.5 cache lines |
| Flush, per row | 355 ns | 190 ns | Reading 4.4 lines, compressing, writing 87 bytes |
| Compaction, per row stored | 626 ns | 380 ns | 2.5 passes of reading, decompressing, compressing and writing |
| Newest 50 rows, with indexing the leader's new rows | 9.4 µs | 5 µs | 225 lines and 6 dependent cache misses |
| **One write call and its read, over five replicas** | **22 µs** (18 to 23) | **11 µs** | 2.07 rows on each replica, and one scan |

The roofline uses this machine's costs: 310 ns for a dependent cache miss, about 14 ns for a prefetched line, 0.65 ns to
write a byte through the page cache and 0.06 ns to unlink it, and 65 and 20 ns to compress and decompress a row.

| Steady retention | 192 MiB of write buffers | 4 MiB (`-buffer-mib 4 -simulated 170s`, one run) |
|---|---|---|
| Table bytes written ÷ bytes flushed | 3.1 | 6.0 |
| Peak table bytes ÷ live rows and history | 1.26 | 1.34 |
| Tables per shard | 2.5 | 5.4 |
| CPU time per write call and read | 22 µs | 48 µs |

The peak includes the obsolete tables that wait to be overwritten. It excludes the log, and the output of a compaction in progress, which is at most one shard.

### Range deletes and other hard cases

```sh
go test ./internal/lsm -run - -bench FirstPage -benchtime 1x
go test ./internal/lsm -run - -bench 'FirstRead|ManyVersions'
```

| Case | Result |
|---|---|
| First page of a channel purged of 5,000,000 rows, with an empty block cache | 0.12 ms (at most 0.19) |
| Reads under 100,000 overlapping tombstones | See [semantics.md](../docs/semantics.md#cost-of-overlapping-tombstones) |
| A key with 1,000,000 versions | 0.5 µs to get, 3.6 µs to scan |
| First read after a promotion, with 256 MiB in the shard's write buffer | 280 ms, to index it |

### Cold reads

```sh
go test ./internal/lsm -run - -bench 'ColdPages/fan-in=4|ColdScan' -benchtime 1x
```

The benchmarks evict their tables from the page cache with `posix_fadvise` before each read. The virtual disk answers in about
100 µs. A block is about 4 KiB on disk, and a scan requests the first blocks of all its tables together.

| Case | Result |
|---|---|
| Newest 50 rows of a random channel, in 2.2 GiB of rows with 32 MiB of block cache | 8.1 block reads and 78 KiB from 5.8 tables; p50 0.37 ms (0.36 to 0.53), p99 2.6 ms (1.6 to 3.2) |
| 200,000 rows of one table | 67 ms forwards, 132 ms in reverse |

The same through the client, on five nodes with 128 MiB each and 1.7 GiB of tables, 13 times their memory. Each row is one run
of 15 s at 1,930 reads per second, of 41 messages of 2,000 bytes on average.

| Tables | Read p50 / p99, ms | Block reads per page | Disk KiB per page |
|---|---|---|---|
| In the page cache | 1.8 / 5.0 | 22 | 0 |
| Evicted every 50 ms | 2.5 / 9.3 | 22 | 223 |

```sh
tidemark local start --dir d --memory 640MiB
LOAD="tidemark workload run --tenants 6000 --value-size 2000 --retention 1h --rows-per-range-delete 0"
$LOAD --profile ingest --rate 30000 --duration 95s
$LOAD --rate 400 --reads-per-write 10 --duration 15s
```

The counts include the checker's reads. [The journal](cold-reads.md) compares fan-ins.

### Key and value sizes

```sh
go test ./internal/lsm -run - -bench Shapes -benchtime 1x
```

Random keys, 512 MiB or 4 million rows, through a 32 MiB write buffer. Loading includes flushes and compactions. Reads are
cached, a get copies its value, and the scans do not read the values. Times are in µs.

| Key | Value | Load, per row | First full scan, per row | Get | 50 rows |
|---|---|---|---|---|---|
| 16 B | 10 B | 0.43 | 0.10 | 4.3 | 9.7 |
| 16 B | 200 B | 1.2 | 0.44 | 4.8 | 12 |
| 16 B | 4 KiB | 13 | 6.0 | 8.3 | 26 |
| 16 B | 64 KiB | 200 | 46 | 48 | 11 |
| 16 B | 1 MiB | 3,900 | 640 | 710 | 5.8 |
| 256 B | 200 B | 3.0 | 0.74 | 5.3 | 11 |
| 8 KiB | 200 B | 23 | 7.6 | 6.7 | 16 |

### Against Pebble

```sh
go -C experiments/pebble-comparison test -run - -bench Engine -benchtime 1x
```

Four million 200-byte rows in 20,000 channels, with a 64 MiB write buffer, no write-ahead log and cached reads, in CPU µs.
The tombstones are nested, staircase and random spans, written before the rows.

| | Tombstones | Load, per row | Range delete | Get | Newest 50 rows |
|---|---|---|---|---|---|
| Tidemark | 0 | 1.8 | | 5.8 | 11 |
| Pebble 2.1.7 | 0 | 10.0 | | 6.7 | 23 |
| Tidemark | 100,000 | 1.6 | 14 | 4.4 | 12 |
| Pebble 2.1.7 | 100,000 | 9.8 | 139 | 5.8 | 19 |

Pebble stores no timestamps here and keeps no history, so it can merge and drop its tombstones. It is flushed after every
1,000 of them, because it otherwise exceeds 8 GiB. Tidemark keeps all 100,000, and can read at any earlier timestamp.
Pebble's leveled compaction writes more, and leaves fewer sorted runs for an uncached read.
