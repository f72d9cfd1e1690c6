# Operations on every shard

## Problem

With 960 nodes and 100,000 shards, [a feed of all keys never started, and a backup hardly advanced](fleet-of-0.14.0.md). Both made one call per shard from one node, with 1,024 in progress.
A backup repeats that every 2 s, on the directory's leader. Adjacent shards have the same voters, so those 1,024 calls went to about ten nodes, and one slow node stopped them all.

## Decision

A **sweep** of over 512 shards is divided into parts of 256. The leader of a part's first shard visits that part, mostly among its own peers, and all parts run at once.
A further voter gets the part after each second of silence, and finally the origin itself. The first answer counts.

| Option | Verdict |
|---|---|
| One message per node, as for a cutoff's polls | The origin still keeps a call, a timer and a route per shard. Not built. |
| Aggregate through the nodes' reports to the directory | A report proves nothing about a shard whose leader has changed since. Not built. |
| **Delegate spans** | Chosen. Each part is the old fan-out, which continues from the span that each shard confirms, so no safety argument changes. |

Sweeps serve a backup's survey, a revocation, a change of the purge limits, the wait for receipts, the highest timestamp, and a feed's start.
A delegate joins the surveys of adjacent shards without seals or policies, so the ledger's writer handles about 400 results per round instead of 100,000.

A feed without a start used a cutoff, whose second step depends on all shards. On a large span it now takes their highest timestamp. It commits that on every shard before its first response, as before,
and that gives both guarantees of a cutoff. A cursor that a follower refuses now goes straight to the leader in the answer, without a search per shard.

## Interactions

A third of the simulation's seeds use parts of one shard.

| With | Test, or why there is none |
|---|---|
| Splits, merges, moves | The parts divide the span whatever the routes are. Those seeds. |
| Silent or cut-off delegates | `TestSweepReachesEveryShardAlthoughItsNodesAreSilent`. A node on the smaller side of a partition refuses. |
| Shards without a quorum | `TestSweepFailsForShardsWithoutAQuorum` |
| Seals and policies | `TestSweepKeepsTheSurveyOfAShardWithRulesApart` |
| Restores | Surveys are joined only within one state of a restore. |
| Roles | A delegate returns the version that its polls have seen. Each shard still logs a revocation itself. |
| Cross-shard writes, purges, cutoffs, loads, undo, holds, erasure, full and old disks | Each shard runs the same operation as before. All are idempotent, so a hedge may repeat one. |
| Recovery | The handshake keeps a predecessor's nodes out. |
| Mixed releases | The gate `DelegatedSweeps` |

## What stands in the way

- A shard with a seal or a policy keeps its own survey, and the ledger's writer reads the rules of such shards one after another, again after each change of their leader. A policy on all keys costs 100,000 round trips in its first round.
- A purge's cutoff and size check, and a feed's cursors, still take one node's time for each shard.
