# Adds to one counter share a round

## Problem

A batch that crosses shards with an add is [verified](extended-writes.md): it is logged, prepared, read at its commit timestamp, decided and resolved, and excludes
every other add of its counters meanwhile. The home leader queued them, so a counter took one add per five rounds. That was 185 a second on an idle cluster,
and 27 to 49 beside 10,000 rows/s, where each round waits for ticks. The manual said "a few hundred".

## Options

| Option | Verdict |
|---|---|
| Merge the waiting writes into one | Each has its own request ID, preconditions, stamped keys and result. |
| One command that decides a whole group | Atomic, but each write's result would need a new path. |
| **Each write keeps its commands, and the group shares their entries** | Chosen. It adds one field to the write and one to `Decide`. |
| [Delta versions](#not-built-delta-versions) | They would also serve several home shards, but meet every format. |

## Design

When a counter becomes free, the leader logs the waiting writes together, with a random **counter group** in their plan. They are prepared as before, except that the adds of one group do not conflict.
The group then gets ascending commit timestamps, in the order of arrival. Each write reads its keys at its own timestamp, and ignores the group's adds. The leader sums those, and logs the decisions.

| Rule | Without it |
|---|---|
| A read ignores only adds, and only those of its own group | An add of another home shard is lost. |
| Only the round of the proposing leader commits a write of the group. A later leader, or the child of a split, aborts it | Two rounds ignore each other's adds. |
| A write aborts if one of its keys has changed since the group's first timestamp | A deletion between two adds leaves the first one in the total. |
| A `Decide` names the preceding write, and aborts unless that has committed | A total includes an aborted add. |

`TestCounterGroupModelNeedsEachRule` searches all 1.66 million states of three grouped adds, a foreign add and a deletion, in which any undecided write may abort. It finds a wrong total without each rule.
One seed in five of the simulation has bursts of adds, whose totals the checker takes apart. Each `counter-group-` [mutant](../experiments/mutants) fails a test.

A group ends before a write that would abort a member: one with the same commit residue, or that uses a member's key in another way. Residues collide after about 80 writes, which bounds a
counter at about 80 adds per round. Purges and writes within one shard never join.

## Result

Five nodes on three shared cores carried 10,000 rows/s, and 1,000 posts a second to one channel. Each post had two preconditions, a stamped put and an add, on two shards. Each figure is one run of 10 s.

| | Posts/s | p50 / p99, ms | Failed | The other load's write and read p99, ms |
|---|---|---|---|---|
| Before | 27 | 2,358 / 4,956 | 8,688 | 17.5, 10.0 |
| Groups | **1,001** | 62 / 191 | 0 | 20.7, 12.8 |

Reads of that channel wait for the running group: their p99 rose from 23 to 38 ms.

## Interactions

| With | Test or reason |
|---|---|
| Splits | `TestAddAbortsIfASplitHasMovedThePrecedingOne` |
| Elections, moves, old disks, recovery | The group's round exists only in its leader's memory. `TestLaterLeaderAbortsACounterGroup` |
| Merges | A merge waits for unresolved writes. A write that has come to lie in one shard loses its group when it is applied. |
| Purges, cutoffs, loads, undo | Each is a change or a prepared part of the key. `TestReadOfACounterGroupIgnoresOnlyItsOwnAdds` |
| Preconditions | `TestWaitingAddsWithOneNonceCommitOnce`. A failed write adds nothing to the later totals. |
| Seals, full disks, roles | They refuse one write, which leaves the group. A `Decide` that a commit limit aborts takes the later ones with it. |
| Feeds, backups, restores, erasure, holds | Each write has its own timestamp, parts and versions, as before. Parts of one key could already resolve out of order. |
| Mixed releases | Groups need cluster version 7. A participant that has yet to log it refuses the part until it has; the seeds with an upgrade found that case. |

## Not built: delta versions

Batches from *different* home shards still abort each other. 200 messages a second that each add to 100 of 10,000 counters commit 18 to 24.

An add could instead be stored as a **delta version**, which reads sum down to the last full version or deletion. It then needs no read, no conflict and no queue, and crosses shards as a put does.
A purge would remove exactly the deltas at or below its cutoff, which also ends [a known issue](bugs/known-counter-keeps-purged-adds.md).

| Part | Change |
|---|---|
| Write buffer, tables, snapshots, merges of shards | A third kind of version, and so a new storage format |
| Gets, scans, cached pages, visibility index | They take a key's newest visible version, and must instead fold all its visible deltas. A hot counter has thousands within the history, so the write buffer and each compaction must store running sums |
| Compaction | It may replace deltas by a sum only below the GC threshold. A running sum above it is invalid once a tombstone hides one of its deltas |
| Feeds, change files, export, undo | They promise values. A feed would read the total for each delta, and a restore must know that a row is a delta |
| Overflow, and an add to a value that is no counter | They can no longer fail the batch. The total would saturate, or the read would fail |
| Preconditions on a counter | They still need the read, and conflict with every prepared delta |

The change of the promise about overflow, and the six formats, are why it was not built. Until then, keep one counter per channel and derive unread counts from it.
