# One leadership controller, and a primary per cell

The figures are from before [a primary needed room for five times its load](room-for-a-burst.md).

## Problem

Three faults of the [leader shares](leader-share.md) showed on 120 machines and on 960 nodes:

- Each of a cell's three nodes led a third of its shards, so each read clients in every tick and sent a third of a batch. Events cost, and bytes do not.
- A machine that lost a third of its time kept leading, because timer lateness is a weak signal. Under load the same signal was too strong: a slightly
  busier node lost its whole share to equally busy peers, until a fifth of the nodes led nothing. Leaderships moved 87 times a second, and 460 at the peak.
- Idle shards counted as load. On 960 idle nodes they moved 1,850 times a second.

## Design

`placement/leadership` is pure. It takes one sample per heartbeat, and the peers' loads, utilization, slowness, claim and two flags from their heartbeats.
[The manual](../docs/internals/placement.md#leaders) has its rules. The reasons:

| Choice | Why |
|---|---|
| A claim number in the heartbeat; the highest claim of a node that can lead wins | It needs no directory, so a cell spreads or fails over without one. Two claims last for one heartbeat, and cost only transfers. |
| All or nothing | A cell mate that leads anything reads clients, so a partial concentration saves little and loads one node more. |
| A handover must pay for itself: an integral of the slowness gap against the number of shards | A host's steal lasts for tens of seconds. A fixed delay is too short for 225 shards or too long for 24. |
| Slowness is the kernel's steal plus the unexplained loop delay | Steal is the same for a leader and for an idle follower on the same host, so it can compare them. |
| A loop's delay is divided by its idle share before it is compared | The fleet's delays were 1.5, 3, 7 and 19 ms at 31, 70, 87 and 95%, or about 1 ms / (1 - utilization). That replaces three excuses for busy nodes. |
| Slow is one of two states | Each step of the ramp changed every target. |
| Rates are evened out, but never towards a busier loop; loops are evened out only beyond 20 points | Each rule alone fails. Rates ignore steal, and a loop's utilization follows the square root of its rate, so it hides a gap of 30%. |
| Six nodes or fewer stay spread | One failure would move half of all leaderships. |
| Idle shards go to the primary only in the minute after a split or move | A pre-split then pays for its transfers before the load arrives, and a restart or a noisy host pays nothing. |
| A cell is spread while one of its nodes is replaced | Leaders send the snapshots. In the placement model a repair took 12 to 15 rounds before, 28 to 30 with primaries, and 16 with this rule. |

A setting that names the leading zones needs one more term in `Node.getScore`, and can treat the other zones' nodes of a spread cell as starved.

## Model

`TestFleetWithRecordedStealIsStableFromIdleToOverload` runs 120 controllers for 450 s against the steal that 120 machines recorded. A loop's utilization is fitted to
that run, and has no queue. *Starved* is the share of the requests on machines that lose over 30%; even leaders give 8.9%.

| Load, times the normal | 0 | 0.1 | 1 | 1.5 | 2.1 | 3.5 | 5 | 6 | 10 |
|---|---|---|---|---|---|---|---|---|---|
| Requests on primaries, 8 shards per node | | 100% | 95% | 24% | 0 | 0 | 0 | 0 | 0 |
| Transfers/s | 0 | 1.6 | 2.9 | 5.0 | 8.8 | 8.3 | 2.5 | 0.1 | 0 |
| Starved | | 3.3% | 1.9% | 3.0% | 3.7% | 6.3% | 7.6% | 8.8% | 9.0% |
| Transfers/s, 75 shards per node | 0 | 1.9 | **18.6** | 18.8 | 18.5 | **36.3** | 18.9 | 2.5 | 0 |
| Starved | | 6.9% | 2.0% | 4.1% | 4.6% | 6.0% | 7.0% | 8.5% | 8.9% |

| Variant at the normal load with a first hold of 20 s, 8 / 75 shards per node | Transfers/s | Starved |
|---|---|---|
| No primaries, and no steal signal | 0.2 / 0.3 | 8.9% / 8.9% |
| Primaries, without the steal signal | 1.8 / 11.1 | 3.7% / 4.9% |
| **Kept** | 3.1 / 18.7 | 2.0% / 2.3% |
| Without the rule for starved nodes of spread cells | 2.3 / 17.3 | 2.8% / 3.2%; at 2.1 times the load 7.4% / 7.5% |
| A handover costs 0.3 times; 3 times as much | 3.6 / 19.4; 2.4 / 18.6 | 1.4% / 2.1%; 2.5% / 2.3% |
| Leading costs 27% less | 2.1 / 9.0 | 2.9% / 4.6% |

**With 75 shards per node, the target of five transfers per second is missed.** The cost of a handover hardly matters there: most transfers follow a primary whose
host's steal has filled its loop. Larger shards and a cheaper leader both help.

## Small clusters

Five nodes on a quiet 32-core machine, alternating with the shares on the same commit. Runs lasted 6 to 18 s, and cells are ranges of three.

| Point | Shares | Controller |
|---|---|---|
| `saturated`, thousand rows/s | 408-575 | 472-552 |
| `peak`, thousand rows/s per core; write / read p99 in ms | 35.0-37.1; 16.0-17.9 / 9.8-11.1 | 34.9-36.7; 16.9-18.1 / 10.1-11.1 |
| `bursts` | 24.3-26.8; 23.0-23.9 / 11.7-12.7 | 23.1-26.2; 23.4-24.1 / 11.9-12.7 |
| `callers`, thousand rows/s | 9.2-14.9 | 13.0-15.2 |

## One machine

`fleet-rate` with 75 shards per node, against the same commit without primaries. The runs measured 9 to 12 s.

| Nodes and their memory | Without primaries | With |
|---|---|---|
| 20 with 256 MiB, alternating on a quiet machine: rows/s per core; write / read p99 | 11,170 and 11,354; 23-25 / 12-13. A third run was starved by its host. | 11,588, **10,592 and 9,906**; **27-31 / 15-21** |
| 9 with 256 MiB, simultaneous on a busy machine | 10,524 | 11,610 |
| 9 with 2 GiB, likewise, without a flush | 13,867 | 16,257 |

**On small nodes with many shards, primaries gain little and cost p99.** The 20 nodes flushed 200 shards a second, which no leader choice saves, and the busiest primary's loop was 58% busy.
The two low runs had 163 and 378 transfers while they measured, probably from cells that had spread at the start of the load. A profile showed no new cost but the handoffs of a loop
that is briefly over 70%. The thresholds stayed, because primaries that were as busy gained 24% on separate machines.

## Separate machines

The questions were how busy a primary is under real steal, whether steal depends on the role, how fast a cell spreads, and what a paused primary costs.
Each run had a new cluster of 21 four-core servers with 200 clients, 82,250 rows/s and 20 s of measurement. The hosts took up to 60% of a machine's time, and differently in each run.
**Each row is one run, so the p99s say little.** Latencies are the median generator's p50 / p99 in ms. No call failed, and the checker found no violation.

| Steady load | Rows/s per core | Read | Write | Echo | Transfers/s |
|---|---|---|---|---|---|
| 0.13.0, 75 shards per node | 10,216 | 12.3 / 46 | 20.2 / 59 | 2.8 / 15 | 13.5 |
| The first controller alone | 10,770 | 14.7 / **79** | 21.4 / **97** | 3.4 / 17 | 0.0 |
| That, with 8 shards per node | 12,439 | 13.6 / 71 | 19.7 / 83 | 3.2 / 18 | 1.4 |
| With the new pacing and hedging, **without primaries**, 75 shards | 11,427 | 11.2 / 129 | 19.1 / 162 | 2.4 / 24 | 27.0 |
| **With primaries** | **14,157** | 11.3 / 59 | 19.0 / 74 | 2.7 / 27 | 3.8 |
| Without primaries, 8 shards | 13,399 | 10.4 / 54 | 17.5 / 68 | 2.5 / 17 | 0.2 |
| **With primaries** | **15,402** | 11.2 / 55 | 18.6 / 63 | 2.5 / 20 | 2.8 |

Primaries alone gain 5%, and 15 to 24% once followers are paced. The first controller's bad seconds were those in which a starved cell mate was still a prompt follower.
A primary's loop was 33 to 60% busy. Steal followed the machine and not its role, and the primaries were on the quiet machines of their cells, except for one or two per run.
Scaled to 120 nodes, 2.8 and 3.8 transfers per second are 16 and 22, which **misses the target of five**. Those 17 s included the end of the concentration after a preload, and one handover.

| Four times the load for 8 s | Worst second's read p99 | Longest write | Transfers/s over 17 s |
|---|---|---|---|
| 0.13.0 | 268 | 1,785 | 53 |
| The first controller; with 8 shards | 454; 446 | 1,736; 1,261 | 66; 9 |
| With pacing, hedging and the rule for surges, without primaries | 275 | 1,318 | 12 |
| **With primaries**; with 8 shards | **121**; 140 | 634; 477 | 62; 13 |

The cells were spread, though not yet evenly, in the first sample of the burst, at most 2 s after its start. Only the model and `TestFullLoopsSpreadTheCellsWithinASecond` show one second.
A fivefold burst was not run on machines.

| A leader is paused for 7 s | Worst second's read p99 | In the rest of the outage | Longest write |
|---|---|---|---|
| 0.13.0, 75 leaderships | 191 | 57 to 74 | 655 |
| A primary, 225 leaderships | 365 | **121 to 292** | 786 |
| That, and clients ask a follower first | 286 | 22 to 61 | 520 |

A primary's failure hits a seventh of these requests instead of a twenty-first, and lasts no longer.

## Failures

| Change | Result |
|---|---|
| A peer that has not stalled itself, and that another node has lost too, gets the base timeout | After three nodes had stalled for 1 s, they detect a fourth's failure within 0.4 s instead of about 3 s (virtual time, 5 and 15 nodes). If every node has stalled, the long timeout remains. |
| A call's first attempt asks a follower while its leader has been silent for 300 ms | See the paused primary above. |
| A node accepts no leadership while an eighth of its replicas are behind; a returning node of a cell with a primary gets none at all | `TestNodeLeadsNoShardWhileManyOfItsReplicasAreBehind`, `TestRestartedPrimaryGetsNoLeadershipBack` |
| A node refuses offers while its current sync is far later than its peers' | A transfer to a disk that had just become slow paused a shard for three of its syncs, and failed `TestDegradedNodesFailNoPurgeOrRead`. |
| A catch-up gets the loop's time below 80%, between a tenth and a quarter | Not measured alone. |
| A leader without requests reports a slow loop or disk only after 30 s | `TestIdleLeaderIsDegradedOnlyAfterALongTimeOrARequest`. Not measured on 960 nodes. |

## Wrong guesses

- **A cell's mean utilization predicts its primary's.** One starved node kept its cell spread, and itself kept a third of it. The candidate's own utilization decides now.
- **A shard's cost is its node's utilization divided by its rate.** A node with one shard mostly follows, so that shard seemed too large for any peer. The cost is now the peers' mean.
- **A busy node's delay can be compared with its peers' raw delay.** Beside equally busy peers, that excused a node with half of its CPU. Only the difference in utilization counts now.
- **The leader of a split knows that its children are new.** A pre-split moves them afterwards, so no idle shard reached its primary. Every replica now notes the change of the descriptor.
- **A surge is twice the mean rate.** When a load begins, the mean lags and the loop is not yet paced, so every cell spread, for longer than a benchmark's warm-up.
  A surge now needs 1,000 requests per second before it, and the first hold is 4 s instead of 20. The runs on machines had the earlier rule.
- **A shard with under one request per second is idle.** A slow primary kept 214 of 307 such shards, and the write p99 stayed at twice the old release's. A node that should serve nothing now
  sheds until its own rate is below that.
- **The loop is a node's limit.** Under large scans a one-core primary used its whole core with a loop 9 to 24% busy, and never spread. Cores and read workers count now,
  and that cell spread within 10 s. The cores are those at the node's start.
- **A receiver must be less busy than the sender.** Noise blocked half of the pairs, and left a node at 1.42 times the mean. They may differ by five points.

## Interactions

The controller only starts ordinary leadership transfers, so it decides no answer, and needs no exhaustive model.

| With | Rule or test |
|---|---|
| Splits | A cell with a primary splits only hot shards by load. `TestPreSplitSpreadsReplicasAndLeaders`, `TestReturningNodeCausesNoSplit` |
| Merges, moves | Such shards are not transferred, as before. Repairs: `TestCellOfALostNodeIsSpreadUntilItsRepairEnds`, `TestRepairIsSpreadAndCopiesLittle` |
| Cross-shard writes, purges, cutoffs, erasure, holds, seals, loads, undo, roles | None beyond a change of the leader, which the seeds cover |
| Feeds, backups, balancing moves | A base is read on any replica, as before. What leaders do, such as sending the snapshots of a cluster's growth, is shared by a third as many nodes. **Not measured.** |
| Recovery, restores, old disks | Claims are not stored. An unverified replica counts as behind. |
| Full disks | Such a leader hands over by itself, and takes nothing back: `TestPrimaryWithAFullDiskLosesItsRole` |
| Mixed releases | Primaries need cluster version 7. A node of 0.13.0 ignores the new fields, and counts as equally busy. `TestHeartbeatOfTheLastReleaseHasNoUtilization`, `TestRollingUpgrade` |

## What remains

- Placement evens out the requests of a node's replicas, not those of a cell. The busiest cell has 1.2 to 1.5 times the mean in the placement model, and spreads first.
- A primary caches the pages of three nodes' shards, and reads them from one disk, while its cell mates' caches are cold. No run had tables beyond memory.
- A failed primary's shards go to both cell mates, and half of them move again 3 s later.
- Of the designs for a lost zone, a longer timeout for a leader that the quorum needs is not built, and no zone was lost on machines.
- A candidate's disk and network count only through the limits for slow nodes.
