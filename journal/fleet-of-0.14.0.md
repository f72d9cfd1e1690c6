# 960 nodes with 100,000 shards

## Question

Do real processes on 120 machines meet the targets that [512 nodes](route-tree.md#512-nodes-with-100000-shards) partly missed, and what breaks in the operations that have never run at this size?
The third run asks whether [paced probes](bugs/starved-voter-delays-reboot.md), [sweeps](sweeps.md) and shorter recovery messages let the unfinished ones finish.

## Method

120 shared four-core machines ran eight nodes each, with 1 GiB per node and no TLS, through [these steps](../benchmarks/fleet/README.md). The first run, shortly after `d285d656`, had 24 generators.
The second, at `20e7df1a`, had 40 on other machines. **Each figure is one measurement,** and eight nodes share four cores with a software tunnel. No checker found a violation.

## The first two runs

| | Target | 0.13.0 | First run | Second run |
|---|---|---|---|---|
| Pre-split, until every node has the routes | 60 s | About 350 s | 28 s | 19 s |
| Failed calls at 470,000 rows/s right after it | None | 193,516 | **141** cutoff timeouts, with saturated generators | **2** cutoff timeouts, of 9.5 million calls |
| The median generator's write p50 / p99 there, in ms | | | 3,867 / 5,489; later, with 48 clients instead of 192, 51 / 393 | 23 / 469; a p99 of 43 to 231 after 6 s |
| `status` | 1 s | 25 s | 0.9 to 1.0 s | 0.5 to 0.7 s; **5.1 s** with a zone cut off |
| Transfers during the pre-split; during the first load | | | 42,000; 77,000 | 4,400; 48,000 |
| Transfers per second, 15 to 25 s after a load | 10 | 1,850 | **990** | **190** |
| 2,000 new clients: the last first put | 1 s | | **1.6 s** | 0.97 s |
| A zone is cut off at 120,000 rows/s: the worst second's p99; the longest write | 1.2 s; 2 s | | 0.65; **3.4 s** | 0.57; **4.0 s** |
| It returns | As in the outage, 0.1 to 0.4 s | | **0.56**; 2.1 s | **0.43**; 3.1 s |
| Campaigns until then | | | 5.3 million | 0.2 million |
| All restart: from the start until the offered rate is served | 6 s | | 5 to 6 s | 5 s |
| All reboot | 12 s | | 10 s, but **58 s** for the last shard | 8 s, but **unfinished after 2 minutes** |
| The console's state; `shard list`; a scrape | | | 2.1 s; 5.0 s; 41 ms | 2.0 s; 3.1 s; 32 ms |
| A sealed purge of 100 tenants, on about 100 shards | | | 0.4 s | 3.3 s, just after a restart |
| Its erasure | 180 s; 80 s | | The backup interrupted it | **Not erased after 85 s:** every node had finished, but the merges of its bounds had not |
| A feed of 1,000 tenants; of all keys | | | Not run; **never started** | Current within about 1 s; **not current after 12 s,** with `--from` |
| `backup create` | | | [**The directory failed**](bugs/large-backup-blocks-directory.md) | **Unfinished after 62 s,** with a base of at most 1.4% of the tenants. The directory served. |
| `recover` | | | [**Out of memory**](bugs/large-recovery-exceeds-memory.md) | 2.2 GB, but **its survey was unfinished after 50 s** |

The erasure, the feeds and the backup overlapped. The time limits were those of the machines' budget, so the unfinished operations may only be slow.
**Not measured:** the longest callback, and a revocation, because `role wait` has nothing to confirm without TLS. The chaos scenario `thousand` did not run.

## Primaries cost hints

Every transfer sends 960 hints. In the first run the cells concentrated after the pre-split, spread under load and concentrated again, which delivered 470 million hints in two minutes.
A cell now gets a primary only after it has had room for as long as the hints of all shards take at 100,000 per second. That is 16 minutes here, and under 3 s for 120 nodes with 960 shards.
The remaining transfers even out spread nodes, whose rates decay slowly after a load. An idle cluster was not watched for longer.

## The reboot

A recovery election needs all five voters. In the second run one machine was starved: a scrape took over 1 s, and it rebooted 35 s after the others. The sampled nodes of other machines had leaders
42 s after the start. But 83 s after its own start, 2,444 replicas still had none, and elections kept repeating, 143,670 for 100,000 shards. No node had a hint, so the directory probably had none either.
The candidate's timeout follows the median peer's delay, and not the slowest voter's. 121,856 calls failed in that run, and 56,660 in the first, whose slowest generator had 40,239 of them.

## The third run

`92e46b62` ran on other machines, with 33 generators, an eight-core machine for the commands and SeaweedFS, and now with `--machine`. They were worse than the second run's: under load the median one
lost 9% of its time to its host, every tenth over 25%, and the worst 57%. **Each figure is again one measurement.** No checker found a violation.

| Change since the second run | Alone |
|---|---|
| [Probes wait for their replies](bugs/starved-voter-delays-reboot.md) | There |
| [Sweeps](sweeps.md) | The origin makes at most 5 calls for 20 or 200 shards in four parts. No run on machines isolates it. |
| A base of many shards is planned less often, and its queue is ordered without maps | `BenchmarkOrderOfALargeQueue`: 288 ms, then 122 ms, on a busy machine |
| `recover`: reports omit the routes and plans whose digests the command has | The bytes per node no longer grow with the cluster: `TestSurveyFetchesEachRouteAndPlanOnce` |
| `recover`: the plan is compressed, and goes to all other members at once when a quorum of the directory has it | 4 steps instead of 100 in its test |
| A node without any request moves no leadership | 0 transfers instead of 37 in the minute after a load, in virtual time |

Two concurrent plans both need a quorum of the directory, so the later one stops before its parallel step, and the order of node IDs still acts as a lock.
Staging the plan on all nodes first was the alternative. It would have left 960 writes of 10 MB in a row.

Two wrong guesses: the backup's survey was not its main cost, which is two requests to the object store for each shard. And the erasure was not merely slow: [the directory collapsed under it](bugs/directory-overloaded-by-reports.md).
That was fixed after the run, so **no run on machines has the fix.**

## Targets

| At 960 nodes and 100,000 shards | Target | Third run | | What stands in the way |
|---|---|---|---|---|
| A pre-split, until every node has every route | 60 s | 41 s; 19 s in the second run | Met | |
| Failed calls at 470,000 rows/s right after it | None | 0 in 30 s. The median generator's write p50 / p99 was 47 / 367 ms. | Met | |
| `status` | 1 s, and true | 1.9 to 2.2 s, and true; 0.5 to 0.7 s in the second run. 12 s with a zone cut off. | **Missed** | It waits for the slowest of 960 nodes, and its node spends 0.5 s on 500,000 replicas. Its node also led the directory, which it lost meanwhile. |
| Idle transfers per second | Under 10 | 64, 8.4 and 0.3 in the first 8, the next 10 and the next 15 s after the load; then 0 | Met | These count the balancer's. All new leaders, those of moves and merges included, were 154, 49, 16 and then 3 per second. |
| The longest callback of an idle loop | 5 ms | Cycles above 5 ms, by wall time: on the median machine one per node in 5 s, of 7 ms on average; on the best tenth one per minute; on the worst 3 per second, of 18 ms | **Missed** | A cycle has several callbacks, and includes the wait for a core. The passes over a node's 520 replicas, for a report and for maintenance, each run in one callback. |
| A revocation, also while routes are sent | 5 s | 0.8 s during the pre-split; 0.2 s after it | Met | Without TLS: every shard logged it, but no request was refused. |
| 2,000 clients at once | No node saturated; 1 s | The last first put after 2.0 s, the median generator's median after 1.4 s; 0.97 s in the second run | **Missed** | Each of the five endpoints spends about 2 s of CPU time on them. Not profiled. More endpoints divide that only if clients get different ones. |
| A zone is cut off at 120,000 rows/s | A p99 of 1.2 s; the longest write 2 s | The median generator's worst second 0.55 s, and no failed call. The longest write 11.7 s. | **Half met** | Most shards then need all three survivors, however slow their hosts are. On 120 nodes, the logs traced writes of 3 s to one survivor's stall of 0.5 s. Not traced here. |
| It returns | As in the outage, 0.1 to 0.5 s | 0.8 s for one second | **Missed** | Not traced |
| All nodes restart | 6 s | 5 s in the second run; not repeated | Met | |
| All reboot, without load | 12 s | 15 s until `status` said AVAILABLE, with one election per shard | **Missed** | The machines started within 3 s. The first leaders came after 3 s, and 98% of the replicas had one after 10 s. Eight nodes with 520 elections each share four cores. |
| All reboot under load, one machine starved on purpose | | The offered rate after 6 s, and the last shard after 30 s. 62 calls failed, 60 of them cutoffs, instead of 121,856. | | |
| The console's state; `shard list`; a scrape | | 3.8 s; 4.7 s; 63 ms. No browser rendered it. | Works | The console asks for every healthy shard. |
| A feed of all keys | | 0.6 s behind, with and without `--from`, on the idle cluster | Works | One node holds a cursor per shard. Not run under load. |
| `backup create`, partly at 120,000 rows/s | | 111 s, and no failed call | Works | SeaweedFS used 447 s of CPU time. The directory changed its leader nine times. |
| A sealed purge of 300 tenants on 800 shards | | 7 s, just after a reboot | Works | |
| Its erasure, with a deadline of 100 s | 100 s | **Not erased after 160 s** | **Missed** | The directory's collapse. On two cores, 15 local nodes erased a purge of 950 shards after 139 s with the fix, and not within 170 s without it, in one run each. |
| `recover` without one machine | | 110 s and 4.9 GB, until every shard served | Works | Its phases were not timed. |

## What else stands in the way

| Limit | Next step |
|---|---|
| The directory's leader counts as slow on a shared machine, and hands over. It changed 12 times in the first three minutes. Each new one loads 100,000 records, and sends every hint again. | Keep the hints' sequences across services, and let only a stall or a failure replace that leader |
| A short erasure deadline makes nodes report a lagging span for many shards | Bound a report's spans |
| Each node is one of eight on four cores | One node per machine, which no run has had at this size |
