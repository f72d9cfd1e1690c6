# Pauses, a lost zone and restarts at peak load

## Problem

On 120 machines at 1,000,000 rows/s, release 0.13.0 had a write p99 of 0.95 s after a zone's loss, and up to 1.6 s after its return. All nodes restarted in 7 s, amid 15 million refused retries.
Earlier stalls delayed the detection of a failure to 3 s, and so did [repeated pauses](trial-of-the-request-path.md). No command repeated those faults, so `measure --faults` came first.

## Question for separate machines

Which of those remain with 8 shards per node, and does a reboot, which had never been measured, take longer than a restart?

## 21 machines

21 four-core servers with the default memory carried 175,000 rows/s from 200 clients, which is a node's share of 1,000,000 on 120. Each release used its own client.

```sh
measure fleet-rate --nodes 21 --machines ... --generator own --faults pauses,stall,zone,restart,reboot --rate-per-node 8333 --node-memory-mib 0 --preload 15s --warm-up 8s
```

Cells are the worst second's write p99 of the median generator, and the longest write, in ms. **Each column is one run.** No checker found a violation.

| Fault | Target | 0.13.0 | `fced8be0`, on the same machines | `20e7df1a`, on others |
|---|---|---|---|---|
| None, at the start | | 98; 375 | 42; 199 | 48; 224 |
| The third and fourth pause of two nodes | | 5,374; 6,816 | 440; 606 | 337; 561 |
| Five nodes stall, and then another fails | Detection in 0.4 s | 2,408; 3,490 | 686; **1,565** | 51; 128, so that node probably led nothing |
| A zone is lost | 600; 1,000 | 2,163; 3,047 | **1,163; 1,688** | 532; 963 |
| It returns | As during the outage, about 100 | 222; 557 | **940; 2,376** | **526; 2,073** |
| All restart: service after the start; the longest write | 3 s | 2 to 3 s; 7,864 | 2 to 3 s; **10,289** | 2 to 3 s; 8,389 |
| All reboot | 6 s | 2 to 3 s; 8,028 | 1 to 2 s; 8,094 | 1 to 2 s; 6,783 |
| Failed calls before the restart | None | 9 | 0 | 3, while five nodes were paused |

The last build forgets a simultaneous stall, and has later rules of admission. A second run of 0.13.0 was lost with a machine that did not start.

**A zone's return was worse than in 0.13.0,** in both runs. [Its catch-up was the cause](zone-return.md).

## Which pauses raise the timeout

A request that stalls each new leader [needs a longer timeout](starved-nodes.md), or it never commits. Repeated pauses need the short one. Both look alike: one leader after another stops for seconds.

| Rule | Result |
|---|---|
| Three nodes have stalled within about half a minute | The old rule. The third of four pauses was not detected. |
| A node's second pause within 10 s lasts | Five large entries took 10 elections, against the test's limit of 8. |
| Three pauses within 3 s last | **A livelock:** the large entry stalls its leaders one after another, 2 s each, so three never coincide. |
| Only a pause in which the process computes lasts | Not built. A loop that waits for page faults computes nothing. |
| Three pauses with gaps under 2 s last | Every earlier test passes unchanged. But one stall of five nodes still delayed a zone's detection by 0.7 s, 12 s later. |
| **That, unless they are simultaneous** | Chosen. A node that stalls with the others sees no peer go down. |

Delays under 350 ms decay over 10 s as before.

### Detection on real processes

Five of nine local nodes paused for 1 s, and then one node for good. These are the times until each of its eight peers logged it as down, in three rounds on a busy machine.

| The failed node | Time since the pause | Detection, in ms |
|---|---|---|
| Had not paused | 0.3 s | 293 to 360 |
| Had not paused, but had 19 s earlier | 2 s | 302 to 341 on three peers; **584 to 636** on the five that had paused |
| Had paused | 2.5 s | 293 to 361 |
| Had paused | 0.3 s | 267 to 337 on three peers; **771 to 1,814** on the others |

The last case is a series, whose longer timeout lets a large entry commit. The second probably has the remains of the round before, which was one.

## Other changes

| Change | Alone |
|---|---|
| A client forwards nothing through a node for 1 s after it has refused a call whose replicas are all down | In virtual time, 300 calls cause about 390 attempts in 10 s instead of 9,560. It gained no time on 21 machines, where all nodes start within a second. |
| A replica campaigns only while a quorum of its voters is live | A cut-off zone of 320 nodes had made 5.3 million campaigns in 16 s. |
| [A primary with a cut link resigns](bugs/cut-link-keeps-primary.md) | Only its test |
| [Cheaper route lookups, and hedges for a cutoff without a route](bugs/cutoff-timeouts-after-a-preload.md) | There |

## Designs that are not in the product

| Design | Why |
|---|---|
| A longer timeout for a leader that the quorum needs | No election can succeed without it, and none starts now. |
| A new leader in a route releases the coordinator's delayed retries | The slow requests of the zone's loss waited for a late detection, and none for a backoff. |
| A returning node's share rises by 0.1 per second; catch-up serves the shards with three voters first | The return cost 0.13.0 only 0.2 s here, so its new cost has another cause. |
| Checkpoints after 300,000 entries | Larger shards make fewer entries. A start took 0.5 to 1.2 s. |
| [Repeated vote requests after a reboot](../experiments/repeated-recovery-votes/README.md) | Built, and withdrawn |
| A failover in three round trips | Detection takes 350 ms, and the saved round trips about 30. |

## Interactions

None of these changes decides an answer, so there is no new model. The seeds run the detector and the elections.

| With | Test, or why there is none |
|---|---|
| Splits, merges, moves | A campaign counts the voters that its election would, joint ones included. `TestMoveSurvivesAPowerLossAtEachStep`, `TestShardWithAnErasedVoterRecoversFromAPowerLoss` |
| Cross-shard writes | `TestCrossShardWritesOutlastASilentZoneByLittleMoreThanItsDetection` |
| Purges and cutoffs | Any node may poll the voters. A cutoff's forced election does not check liveness. `TestCutoffWithoutARouteDoesNotWaitForPausedNodes` |
| Loads, large entries | `TestLargeEntryThatStallsEveryLeaderCommits` |
| Erasure, holds, seals, undo, feeds, backups, restores, roles | Only through changes of the leader |
| Recovery, old disks | A recovery election starts from probes, and not from a campaign timer. `TestStarvedNodesElectALeaderAfterPowerLoss` |
| Full disks | `TestPrimaryWithAFullDiskLosesItsRole` shares the flag of the cut link. |
| Mixed releases | No message has changed. A node of 0.13.0 reports its pauses for longer, and keeps its own long timeout. |

## What stands in the way

- **The logs were short.** The restart followed 100 s of load, and a start took at most 1.2 s. One local node with 40 shards and 8 GiB had a log of 717 MiB after up to 8 million rows, and had flushed by then.
  With its files evicted from the page cache, it applied its 272,000 entries after 1.3 s, with 3.6 s of CPU time on four cores. That is one run of `experiments/restart-and-rebuild/measure.py`, and the host may have cached the disk.
- **Cutoff timeouts without a fault** were 0 in 50 s of load on [960 nodes](fleet-of-0.14.0.md#targets), but 6 in a burst on 120. A host that stops a client or a quorum for 250 ms causes one.
- **A backlog drains at twice the load,** so the longest write after a restart is about three times the outage.
- **A zone's pause is no partition:** its kernels still accept packets.
