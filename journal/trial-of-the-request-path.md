# Trial of threads, hedges and primaries

A model tester that wrote none of this code read it, and aimed faults at real processes on one overloaded machine, so the times are only indications.
Each scenario ran once, unless a count is given. No acknowledged row was lost, no read was wrong, no node crashed, and the race detector reported nothing.

Beside the workload's checker and the auditor, one load judged by what its clients sent and got back. It wrote versions to 2 to 4 shards at once, and required that

- single reads and multi-gets by four clients never go back, and a multi-get has one version;
- a read at the commit timestamp has the batch, and one just below does not;
- another client's later put on a participant has a higher timestamp;
- a cross-shard purge removes all earlier rows or none, and no put that was sent after its cutoff timeout.

## What broke

Both were regressions of the [leadership controller](leadership-controller.md), and are fixed. Both came from asking what its signals do not see.

| Scenario, on nine nodes | 0.13.0 | At first | After the fix |
|---|---|---|---|
| 900 shards with 0.3 requests per second each. The busiest node's syncs take 11 ms more. | It leads none after 10 s; write p99 12 ms | **It leads 214 of 307 after 40 s;** p99 25 to 29 ms. Each shard counted as idle. | It leads 62 of 308, and the p99 is that of the healthy cluster |
| One core per node. 64 callers count spans of 30,000 rows. | 2,470 to 2,590 calls per second | **1,220 to 1,850.** A primary used 0.95 of its core while its loop reported 0.2, and its cell mates idled. | 2,890 to 3,790, on a less busy machine |

## [Threads that follow the load](threads-follow-load.md), on real processes

| Scenario | Result |
|---|---|
| 40 to 100 connections send fragmented batches, values of up to 900 KiB and malformed messages. They half-close, reset, and read slowly, in waves that switch the loop's mode. Five runs, four with TLS and four with the race detector. | Each request of a complete stream got its own response once. Sockets and goroutines returned to their initial counts. |
| SIGTERM under that load, ten times | Exit code 0, within 4.2 s |
| One saturated node, with 2,048 or 32,768 calls in flight | No cutoff missed its 250 ms. Up to 3 per run did while the race detector and the load above delayed all requests by seconds. |

## [Hedges](fastest-followers.md) and [cross-shard steps](cross-shard-cost.md), on real processes

| Scenario | Result |
|---|---|
| Pauses, kills and 3 s syncs of one or two followers, with clocks up to 200 ms off | No call took 0.9 s. With the race detector, the longest took 1.6 s. |
| Paced loops. Up to four nodes pause or lose their unsynced writes, amid 16 to 91 each of splits, merges and transfers per run. Five runs on 5, 7 and 9 nodes. | No violation. The only failed calls were cutoff timeouts. |
| The auditor, twice, and the chaos scenario `random` | Passed |
| Ten times, the busiest leader and another node pause for 3 s, 3 s apart | Calls took over 1 s in 4 of the pauses, and in 8 with 0.13.0. Once three nodes have stalled, [timeouts grow](degraded-nodes.md) by design. |

## Primaries, on real processes

| Scenario | Result |
|---|---|
| A primary is killed, paused for 8 s, stopped for two thirds of the time, drained or terminated, or its clock is an hour ahead or 5 s behind | A cell mate takes over. No call takes 1 s, and the role does not return. |
| Its syncs take 300 ms, or it is decommissioned | The same, but a multi-get takes up to 1.6 s |
| Its link to a cell mate is cut | No flapping. It keeps its claim while it leads nothing, so the cell is spread, and `liveness_is_primary` misleads. |
| Bursts of 15 times the load, every 10 s | Two of three cells spread, and one of them twice. The longest write takes 141 ms. |
| `shard transfer-leader` | Undone within about a second, unless `--disable-balancing` is set |
| A base backup, a retention policy and an erasure while six nodes lead nothing | The backup takes 109 s at 1 MiB/s, and 105 s with 0.13.0. The erasure takes 55 s of its 60. |

## Mixed releases

Nine nodes went from the real 0.13.0 to this release, back, and forward again, under checked loads of either release's client, with pauses while they were mixed.
In three runs no check failed, and primaries appeared only after `upgrade finalize`. A node was killed 80 ms after that command's start, but too early to
interrupt the change itself: in the two runs whose output was read, it changed nothing, and succeeded when repeated.

## Not tried

A step of the machine's own wall clock, which the ticks follow; reads that a primary's disk limits; and a primary's cache, which is a third of its cell's.
