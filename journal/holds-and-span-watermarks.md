# Holds and per-span watermarks

## Problem

A hold was a cached setting that each leader compared with its own clock, and history was a flag of the leader. A stale cache,
a wrong clock at startup or one short `--history` collected promised versions. One watermark covered the cluster, so any hold
delayed all erasure. A receipt returned to `erased` when a node with a restored disk stopped reporting.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How shards learn holds | One versioned policy; a shard keeps the highest version | Add and remove commands: a delayed add outlives its release |
| The cluster's history | The flags of more than half of the nodes | The longest: one node could postpone all erasure. A new setting: restarting with other flags would stop working |
| Watermarks | A base, and spans only for files behind the schedule | One per shard: reports grow with the cluster. One per hold: wrong just after a release |
| Splitting at a hold's bounds | At once for legal holds, late for exports | Always: shards do not merge, so each export would leave two |
| A restored disk | A durable mark, written before the report is answered | Asking every node at each query: any stopped node would revert every receipt |

The last choice leaves one case: a node that starts on a copy and stops before it reaches the directory looks like a copy that
nobody has started.

## What was wrong at first

- Expiry by the monotonic clock alone. Seed 68 of the first 100 advanced that clock and ended a hold early. Expiry now needs the
  monotonic clock, the wall clock and the peers' median to agree.
- Splitting alone does not isolate a hold. The held shard keeps the shared table, with its neighbor's purged rows, so it now
  rewrites such tables. Its checkpoint can also hold a pending write for other shards' keys, which counts for all keys.
- With the restored-disk bug put back, 2,000 seeds did not find it: they seldom restore a disk after an erasure and then stop
  its node for longer than the report timeout. Seeds that wait for an erasure now end with that sequence; one of the
  first 600 (seed 234) then finds it.

With accepted snapshots left out of a node's watermark, seed 1 fails.
