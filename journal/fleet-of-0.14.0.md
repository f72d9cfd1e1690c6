# 960 nodes with 100,000 shards

## Question

Do real processes on 120 machines meet the targets that [512 nodes](route-tree.md#512-nodes-with-100000-shards) partly missed, and what breaks in the operations that have never run at this size?
The third run asks whether [paced probes](bugs/starved-voter-delays-reboot.md), [sweeps](sweeps.md) and shorter recovery messages let the unfinished ones finish.

## Method

120 shared four-core machines ran eight nodes each, with 1 GiB per node and no TLS, through [these steps](../benchmarks/fleet/README.md). The first run, shortly after `d285d656`, had 24 generators.
The second, at `20e7df1a`, had 40 on other machines. **Each figure is one measurement,** and eight nodes share four cores with a software tunnel. No checker found a violation.

## Results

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

## What stands in the way

| Limit | Next step |
|---|---|
| One starved voter keeps its shards down after a reboot | Let the timeout follow the slowest participant's round trip, and start a node's elections a few at a time, the system shards first |
| A feed without `--from` needs a cutoff of all its shards within 5 s, and one node polled 21,000 to 64,000 in that time | Use `watch partitions`, or delegate the polls to the leaders |
| Each round of a backup surveys every shard from one node | Survey through the nodes, as `status` does |
| `recover` fetches all routes from every node, twice, and sends its 10 MB plan to one node after another | Send digests of the routes. A plan exceeds the largest request at about 170,000 shards. |
| The directory's leader counts as slow on a shared machine, and changed about twice a minute in the first run. Each new one sends every hint again. | Keep the hints' sequences across services |
| A few writes wait for the 3 s of an attempt after a zone's loss | Not traced |
