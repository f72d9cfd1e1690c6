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
370, so times are upper bounds and latencies say little. [performance-fleet.md](../docs/performance-fleet.md)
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
