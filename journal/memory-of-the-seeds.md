# The memory of the simulation's seeds

**Finished clusters kept each other alive through a pool. A node does not leak in this way.**

## Problem

One process ran 400 backup seeds and then 29,600 ordinary ones, on 32 cores with `GOGC=400`. The kernel killed it at 69 GB.

## Cause

- **The chain.** A leader's list of unconfirmed reads kept `last` after it had become empty. That read went back to a `sync.Pool`, and then to a replica of another cluster,
  which was stopped while it held the read. So each reachable cluster kept later ones, and those kept more.
- **The roots.** A slow seed roots a chain until it ends. The backup seeds rooted one for good, because they never stopped the coroutine of the recovery operator.
- **The feedback.** Each collection empties the pools, and so ends the chains. A larger heap collects less often, which makes the chains longer.

In a node, the pointer kept at most one read for each led shard, and nothing followed it while the list was empty.

## How it was found

A heap profile showed only whole clusters, with no single owner. With `GOGC=100`, the growth vanished. Weak pointers to 16 finished clusters then showed seven alive after four collections,
beside one parked goroutine. So one root kept seven clusters. A search by reflection of every pool's items found no pointer into a cluster, which left the pointers from clusters to pooled objects.
After `last` was cleared, only the parked goroutine's own cluster remained.

| Process size with `GOGC=400`, in single runs | Before | After |
|---|---|---|
| 400 backup seeds, 4 threads | 15.8 GB after 100 s, and stopped | 1.0 GB at the end |
| Ordinary seeds, 32 threads on 6 cores | 10.1 GB after 40 s, and stopped | 4.0 GB from 60 s to 120 s |
| Ordinary seeds, 6 threads | 2.1 GB after 180 s | 1.2 GB after 180 s, and 1.5 GB after 12,000 seeds |

`TestEmptyConfirmationListKeepsNoRead` and `TestFinishedScenarioIsCollected` each fail without their fix. Neither would notice a new stale pointer to another pooled object.

## Earlier attempts

| Attempt | Result |
|---|---|
| A finished backup test releases its cluster, which its cleanup closure had kept | The live heap after 60 seeds fell from 656 to 133 MB |
| `GOMEMLIMIT=16GiB` | Worse. The process grew to 25 GB, and had run only 8,500 ordinary seeds after five CPU hours |
| Sixteen ranges, each in a process with eight threads | It bounded the growth, and CI keeps it |
