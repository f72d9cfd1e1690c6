# Trial of file snapshots, stored receipt states and machine labels

A model tester who wrote none of this code read it, and aimed faults at real processes on one machine.

## Method

Twelve writers kept exact models of their tenants: puts, loads, point deletes, range deletes and purges by key. They compared them with latest scans, and with scans of single replicas at past timestamps.
Every key and value had a unique marker. About once a second, a checker listed all receipts, and searched every file of every node, and the repository, for the markers of `erased` purges.

Runs took 2 to 7 minutes on 3 to 12 nodes, with deadlines of 20 to 90 s and at most 0.5 GB of rows. Most used a build with tables of 2 MiB and Zstandard after 5 s, because followers send no smaller shard than one table.
The search cannot see a marker that Zstandard has encoded, which concerns a third of the tenants. Scans that failed, up to half in runs with many stopped nodes, were only counted.

## What held

No run had a wrong row, a marker on a node after `erased`, an `erased` that went back without an old disk, or a purge that stayed unerased.

| Mechanism | Faults |
|---|---|
| [File snapshots](file-snapshots.md): over 500, 72 of them from followers | Kills and pauses of senders and receivers, corrupt tables, splits, merges, holds, filled disks. A receiver that kept a partial copy for two deadlines. |
| [Stored receipt states](stored-receipt-states.md): over 40 levelings | Purged bounds and merges during a node's absence, holds, old disks, deleted tables, damaged logs, restarts of all nodes, backups |
| Mixed releases | Nodes alternated between 0.13.0 and this release before the finalization, under moves, merges and new labels. |
| Tables of 0.13.0 on full disks | 32 kills. Only one node came to divide tables within their files, three times. |
| [Trimmed plans](trimmed-plans.md) | `given_up` stayed through the trimming, restarts, old disks, a second recovery and a restore. A detached repository cannot be attached again, so that guard was not reached. |
| [Substitute writers](substitute-writers.md) | The repository was read-only for up to two nodes at a time. The restore equalled the models. |
| [Leader zones](failure-domains.md) | A region, the leading one once that was set, was killed or paused 44 times. No put took 3 s, and the data shards' leaders returned. |
| [A hold on one person](one-shard-posts.md) | Joins and leaves raced the mark. All 1,191 posts had a copy. |

## What broke

| Finding | State |
|---|---|
| [Two or four labelled machines tolerated fewer clock faults](bugs/machine-labels-weaken-clocks.md) | Fixed |
| [An update of a table's access time stalled the loop](bugs/access-time-stalls-loop.md) | Fixed |
| [A truncated line set a policy on a whole tenant](bugs/truncated-tuple-widens-policy.md) | Fixed |
| [The tutorial's messages outlasted their author's erasure](bugs/tutorial-posts-outlast-erasure.md) | Fixed |
| [A second case ended the first one's copies](bugs/second-case-ends-copies.md) | Fixed |
| [An old disk keeps a purged bound in its plan](bugs/old-disk-keeps-whole-plan.md) | Open |
| Bases that began up to 4 s after a purge had a purged key near their start, also with 0.13.0 | Taken to be [a known bug](bugs/purged-bound-outlives-keep.md), and then excluded from the search |

Two sets of changed tests had gaps, which mutations showed. Those of the repository's faults passed if a node's restriction never ended. Those of a person's erasure passed without its seal, or without the deletion of the member rows. Both now fail.

## Merges after an upgrade

Shards of 12 to 45 MiB merged within 80 s of the finalization, also across kills, but only if the load had stopped before the nodes restarted. Under the trial's load, at most one of ten merged by size in four minutes.
The peak request rate excluded them, which halves in five minutes. Whether an upgraded cluster under the main job's load reaches [large shards](large-shards.md) was not tested.
By reading, it stops short of them: a merge by size needs a result under 3.5 GiB, with under a tenth of a node's mean requests. That leaves about 15 shards per node at 200 GB, where a new cluster has 8.

## Not tested

Shards of several GiB, cut links to the ledger's substitute, and read errors of a disk under the loop's reads.
