# 9,000 replicas on one node

## Problem

A pre-split into 9,000 shards on five nodes stopped the cluster. Loops stalled for seconds, peers counted as down, and each lost leadership made the next stall longer.

## Causes and changes

| Cause | Share of the profile | Change |
|---|---|---|
| Each lost leadership ranked the successors of all others again, and each ranking searched a list | 42%, later 76% | It examines eight for each peer, and a removal takes constant time |
| Watermarks merged one map for each new shard, up to 40 times a second | 24% | One sort. A heap finds the lagging files without visiting the others |
| Each finished checkpoint searched all shards for compactions | 6% | A queue |
| Each sweep visited every replica four times | 3% | It visits the active replicas and 128 idle ones |
| Each report listed every replica | 38% of what then remained | A node lists 1,024 per tick on average, and spaces requested reports likewise |

| Five nodes on six cores, 25 puts/s for 45 s, one run each | Puts that timed out | Cores per idle node |
|---|---|---|
| Before | 705 of 1,125 | No recovery |
| Without the heap and the change of reports | 10, all in the first 3 s | 0.07 |
| All | 0 | 0.03 |

A new GC policy, a new cluster version or a full disk makes one sweep visit every shard. A short erasure deadline shortens the rotation.

Pacing the pre-split itself proved unnecessary. It still makes peers count as down for a moment: 15 log records in the last run.

## What remains linear

- One listing for a report is still one callback. With 9,000 replicas it runs every 9 s, so that node also balances nine times less often.
- A node whose write buffers are full visits every replica to find the largest.
- So do a scrape of the metrics, a peer's failure, and each plan of the directory's leader.
