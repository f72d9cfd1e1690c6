# Routes at 1,000 nodes and 100,000 shards

## Problem

The first run of 960 real nodes, at `a886ffa1`, gave no wrong answer, but it did not work.

| Symptom | Cause |
|---|---|
| The routes of a pre-split needed 350 s, and a revocation would have waited behind them | The directory's leader sent every record to every node, in one queue |
| 193,516 calls failed in 45 s | A key without its record kept its ancestor's route, and nothing asked the directory |
| Idle loops stalled for 60 ms, and for 200 ms in a scrape | Sorted slices, and a scan of all shards for the node's own |
| `status` took 25 s, and said UNAVAILABLE | Three samples of 42 MB, of which the third was returned whatever it showed |
| 192 new clients saturated their five endpoints | Each fetched all routes, and asked a further endpoint every 100 ms |

Every node still keeps every record. [Partial catalogs](#the-next-step-partial-catalogs) remain a design.

## What each change gains alone

| Change | Measured by | Before | After |
|---|---|---|---|
| B-trees | `BenchmarkCache`: 100,000 routes in random order | 19.9 s | 0.22 s |
| | One lookup among 64; 10,000; 100,000 routes | 33; 231; 527 ns | **51; 277; 716 ns** |
| Index of own shards | A scrape's scans among 100,000 shards | 0.2 s in the profile of that run | 0.5 µs per own shard, and 6 µs without one |
| Lookups | `TestForwardedWriteDoesNotWaitForTheFeed` | The write fails | Under 1 s, with one lookup per 8 or more shards |
| Tree | Virtual time until 960 nodes have 12,500 routes; 120 nodes have 100,000 | 59.7 s; 59.1 s | 2.1 s; 5.8 s |
| | Bytes per route from the busiest node, in those runs | 117,471; 14,459 | 985; 970 |
| Short reports | `BenchmarkStatus`: bytes at the collector | About 42 MB, up to three times | 10 MB |
| Routes on demand | Dial and a put, five runs each: 1 client; 50 at once | 53 to 73 ms; 0.9 to 1.7 s | 13 to 51 ms; 0.12 to 0.25 s |

The tree's runs are `TestBurstCostsNoNodeMoreInALargerCluster` with `-burst-version` 6 and 7, before hints carried their sequences. The clients ran on a
busy machine against five nodes, whose pre-split into 9,000 shards was interrupted after 100 s. "Before" is the same client with its limit lifted.

With 100,000 records and no garbage collection, the longest callback took 3 ms of thread time on idle nodes, the directory's leader included. A new service
takes 20 ms once, to sort its records, and 9 ms for another step. Nothing measured it on real processes.

## The tree

The service answers a small gap itself. For a larger one its feed names the node's parent, grandparent and the service's own node, in a tree of fan-out 8
over the node IDs. The node fetches pages of about 250 records from the first that answers. If none does, the service sends them as before. That path also
serves cluster version 6, so it stays in the product.

| Option | Verdict |
|---|---|
| A larger budget for the service | Its loop was already 55% busy. Not built. |
| Gossip | It has no prefix property, on which erasure and removed replicas rely. Not built. |
| The top of the tree fetches through its reports | Those wait behind 1,000 others, so about 1,000 records/s. Rejected by calculation. |
| **Every node, the root included, relays from its own copy** | Chosen. One function makes all pages. |

**A copy of a copy is not a prefix.** A page omits superseded records. A node can take one page from a fresh source, which omits a record for a later
version, and the rest from a stale source, which ends with an older cluster record. It would then see an erasure target without the merge that precedes it,
and report a bound as erased that its cache file still has. So each page carries a **horizon**, and a copy skips a cluster record below the highest one.
`TestCopyWithAClusterRecordHasEveryEarlierRecord` explores all orders of pages and restarts, and three broken variants fail. A third of the simulation's seeds
use fan-out 2 and pages of one or two records, and compare all copies at each cluster record. Without the rule, that check reported 10 failures in 150 seeds.

**Settings come first,** from the service itself, so they can be ahead of the other records. One reader relied on their order: the GC policy selects its
retention from node records. It now checks `HasRecordsBeforeSetting`. Node records stay in order, because a node's regression and the cluster's watermarks belong together.

A report no longer repeats the hints and descriptors that the service has acknowledged.

## Status

The plan was to sum counts in the nodes' reports to the directory. Those are up to 8 s old for a dead node, and need a quorum. Every node is asked anyway for
its row of the output, so each now shortens its healthy replicas to 20 bytes, and the result stays exactly that of full reports. The voters of a shard that seems
unavailable are polled three more times.

## Clients

Above 1,024 shards, [now 4,096](bugs/cutoff-timeouts-after-a-preload.md), a client starts with the node addresses only. A call without a route is forwarded, while a lookup fetches the routes around its key from a
random node. The limit counts only routes that the user may see: otherwise a search over `near_key` would reveal other tenants' bounds.

## Busy leaders

A probe that waited in a saturated leader's queue looked like a faulty path. The leader cannot say so itself, because its answer is the late one. The follower now
reports that its leader's utilization is 0.8 or more, and the leader may then answer 1 s later. A path that is really cut from a busy leader costs that second.

| 21 servers at 411,000 rows/s, alternating | Forwarded requests | Read p99 | Write p99 |
|---|---|---|---|
| Before | 6.3%; 1.9% | 311; 136 ms | 395; 166 ms |
| After | 0.08%; 0.11% | 114; 128 ms | 136; 158 ms |

One generator of the first run gave no report. The second binary also had the forwarding pause, which needs all voters of a shard to be down.

## 512 nodes with 100,000 shards

The question for separate machines was whether real processes meet the targets, because virtual time charges no CPU time. 32 shared four-core machines ran 16 nodes each,
without TLS, once before and once after the first two corrections below. The second binary also had the rule for busy leaders. The load was 50,000 rows/s from ten new clients, for 15 s.

| | Target | First run | Second run |
|---|---|---|---|
| Pre-split, until every node has the routes | 60 s | 52 s | **95 s** |
| Failed calls right after it; write p99 | None | 0; 1.1 to 1.5 s | 0; 0.3 s |
| `status`, always true | 1 s | **1.1 to 1.4 s** | **1.3 s** |
| `role wait`, in which every shard logs the roles | 5 s | 2.8 s | |
| 2,000 clients on five machines: the last first put | 1 s | **3.2 to 7.0 s** | **1.2 to 2.7 s** |
| The busiest endpoint's loop meanwhile | Not saturated | 2.3 s busy in 6.6 s | |
| A zone is cut off: failed calls; `status` | | 6 cutoff timeouts; 4.5 to 5.3 s | |
| All nodes are killed and started: every shard is healthy | | 21 s | 22 s |
| Hints at the median node 20 s after that start | All | None | All |

## Wrong guesses

- **A node relayed hints only once it had all of them,** so that a new service could go on skipping known hints. After the restart, children gave up on their parents after
  1 s and moved to the root, where they stayed ahead. Hints were still arriving after a minute. They now carry their sequences, like records, and a parent that is catching up says so.
  The price: each new service sends every node every hint once.
- **A random node for each call without a route** connects all pairs of nodes. With one forwarder per client, four lookups at a time and the rule for busy leaders, forwarded requests fell from 61,000 to 4,900.
- **Rechecking only a suspect's voters** misses a shard that has split or moved meanwhile. A model tester saw UNAVAILABLE in 10 of 930 calls during pre-splits. With further samples it was 0 of 905.
- The invariant took a merged shard's absence for a missing record, in one seed of 32,000. A copy had skipped the merged descriptor for that of a later split, whose other
  part was not recorded yet, and so still had the source. The feed of 0.13.0 omits the same record. By reasoning only, the source's bound cannot outlast `erased` there: the part's leader must report before the watermark moves, and its report records the part.
  A second reading found [a gap in that argument](bugs/skipped-merge-keeps-bound.md).
- The first invariant compared copies even after a majority had returned to old disks. The directory then loses records that some copies have.

## What stands in the way

- The second pre-split was slow while one machine lost 64% of its time to its host, and the median node received every hint three times, which suggests two new services.
  The last 200 keys took long. Which of these was the cause is not known.
- `status` spends 0.5 s on 500,000 replicas in one goroutine (`BenchmarkStatus`). A node that is silent costs 3 s, or 1 s once the directory has recorded that; the latter is newer than the zone's run.
  During the restart one call took 16 s.
- The five machines of the 2,000 clients were saturated: 10 ms of CPU time per client or more, for six gRPC connections and a page of routes. One client alone took 38 to 117 ms, and 500 took 0.5 to 1.1 s.
- These still visit every shard in one callback: a backup's coverage, a whole-cluster feed's or purge's list of shards, a decommission's checks, `recover`, the poll for a future timestamp,
  and the check of kept files. The usages of `shard list` are one message.
- A cluster that is finalized under one service relays no hint which that service had skipped. A restarted node then lacks those until the next service, and pays a redirect for each.
- TLS has not run at this size. [Later runs](fleet-of-0.14.0.md#targets) had 960 nodes, with erasure, backups, feeds, `recover` and the console.

## Interactions

| With | Test, or why there is none |
|---|---|
| Splits, moves | `TestFleet`, `TestDirectRequestsWithAStaleRouteCostOneLookup`, `TestContinuousSplitsAndMovesAreNoOutage` |
| Merges | `TestIndexesFollowMovesAndMerges`, `TestShardThatMergesDuringThePollsIsNoOutage`, and the seeds with a deep tree |
| Erasure of bounds | The horizon's model and invariant. Lookups change only the cache in memory, which keeps the newest generation. |
| Old disks, removed replicas | A catalog is confirmed only by a cluster record at or after the service's sequence. The seeds restore disks under a deep tree. |
| Roles, holds, purge limits | `TestSettingDoesNotWaitForRoutes`, `TestLimitedRequestRevealsNoHiddenBound`. A shard checks the roles' version as before. |
| Cross-shard writes, purges, cutoffs, seals, feeds | They continue from the span that each shard confirms, so a route only selects the first node. |
| Loads, undo, counts | A client looks up missing routes before it divides the work: `TestCountWaitsForTheRoutesOfItsShards`. A load shares that function, and has no test of its own. |
| Backups, restores | Their settings may be ahead of the other records. The scripted tests have no deep tree. With one forced, 71 of 72 on backups, erasure, holds and roles passed; in one seed of the other, the value was gone before the test could watch its erasure. |
| Recovery | The successor's nodes replace their copies, and the handshake keeps the predecessor's pages out. |
| Full disks | Pages come from memory. |
| Mixed releases | `TestEarlierClusterVersionHasNoTree`, `TestRollingUpgrade`. Short reports need version 7. A node of 0.13.0 refuses a lookup, and ignores a client's limit. |

## The next step: partial catalogs

At 1,000,000 shards a catalog takes about 1 GiB. Only **route servers** would keep it: the directory's voters and about ten more nodes, or all nodes of a small cluster. The others
would follow a filtered feed with the same sequences: settings, nodes, system shards, and the descriptors that name them or adjoin their replicas. Lookups would fill a bounded cache.

| Dependent on a full catalog | Rule |
|---|---|
| Erasure of bounds | Save no cached route. Clear the cache before reporting `BoundsErasedThrough`, and refuse older lookups. |
| Removed replicas | Fetch and save a shard's descriptor, at or after the sequence confirmed at the start, before creating its replica. |
| Kept files | Require a confirmed list of the node's shards. |
| Recovery | Take descriptors from route servers. Without one, uncovered spans are lost. |
| Revocations, the timestamp poll, backups, `shard list`, `status` | Run on a route server. |

The new limit is that uncached keys fail while every route server is down.
