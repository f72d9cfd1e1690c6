# Erasure while a node is down

## Problem

An erasure round needed every node. With 1,000 machines one is nearly always down, so no receipt would become `erased` until an operator declared its disk destroyed.

## Options

| Option | Outcome |
|---|---|
| Go by the directory's descriptors | [Unsafe](bugs/unrelated-failure-delays-erasure.md): a cancelled move leaves rows on a node that no record names. |
| A node accepts a span only after the directory has granted it | Not built. It was the planned fix, but it covers only snapshots. A home shard logs the values of its participants, and a merge copies rows through its target's log. Those cannot wait for the directory. |
| Each shard records who has received its rows | Chosen. The record is replicated state, written before or with the transfer, and the surviving replicas can read it. |

## Design

A shard's `Exposure` has timestamps from its own log for the two ways in which its entries reach other nodes, a former replica and a merge, and for the keys of other shards in them.
A node whose watermark has passed such a timestamp has none of those rows left, so nothing must be released, and no clock is involved.

For home shards, four forms were considered:

| Form | Outcome |
|---|---|
| One timestamp | At 1% cross-shard writes, every busy shard would wait for every node. |
| The home's node IDs | Unsafe: a node can log an attempt that aborts, and leave the home shard before the retry commits. |
| The participant records the length of the prefix that its keys share with the home key | Built first, and unsafe. The home shard logs a write whose precondition fails, and no participant hears of it. A model tester repeated a committed batch with `if_absent`, and got `erased` while a stopped node's log held the value. |
| The home shard records that length for each write that it logs | Chosen. It survives splits and merges, and stores no key that a purge would have to erase. Writes within a tenant reach only that tenant's shards. But a poll now needs every shard's answer. |

While a node is silent, the service asks the leaders 200 times in each erasure deadline, and at most once a second. A key counts as absent from the node only if a leader says so, up to
that leader's GC threshold. Such a statement stays true, so the service caches the result, and uses it in place of the node's report.

A node's log has one watermark for all keys, so its return would have looked like a restored disk, and turned `erased` back into `committed`. Its record
therefore keeps the watermark from before its absence, and only older files are a regression.

## Measurements

`TestAbsentWatermarksOfAFleet` has 100,000 shards, one in 200 on each node, whose writes reach their two neighbors:

| Absent nodes | Shards whose watermark advances | Lagging spans in the cluster record |
|---|---|---|
| 1 | 98.7% | 441 |
| 2 | 97.3% | 885 |
| 10 | 48.8% | 1,025, the limit |

Before, none advanced. The limit exists because every node receives the cluster record. In 60 seeds of `TestErasedReceiptsAreTrueWhileNodesAreAbsent`, 346 purges became `erased` during an
absence, and no disk held one of their values.

## Limits

- A node that has returned delays all keys until it has rewritten its log, and so does a regressed node.
- A shard that has merged waits for any node that stops within the next erasure deadline.
- Below cluster version 4, a leader can log a cross-shard write and stop before any follower has it, so that no shard knows of those values. Now it [commits the exposure first](bugs/known-unreplicated-write.md).
- The delay `unreachable_node` names every silent node while a purge is not erased, even one that it does not wait for.
