# A purge of many shards is erased after its deadline

State: partly fixed

- Group: Erasure and access
- Trigger: One purge covers a thousand shard bounds, or a hundred on slow disks, with an `--erasure-deadline` of under a minute
- Effect: It is erased after its deadline; the receipt says so
- Workaround: Allow for one merge per bound in the deadline. The default of 24 hours does.

**Found by:** a model tester who checked a record of clients' requests against the promises.

**How it showed:** One purge covered 500 shards of one row each, with `--history 4s` and `--erasure-deadline 30s`. On five local nodes it was `erased`
after 33 to 41 s, against 14 to 16 s with 2 shards. No row was lost, and the receipt stated the lateness.

**Cause:** `erased` waits for one merge for each [purged bound](../purged-bounds.md). A node sent all its offers at once, about once a second. A node drives four merges at a time
and a shard takes part in one, so most offers were refused, and waited for up to 2 s and the next run. The nodes were idle in between.

**Fix:** An offer for a purged bound that meets a conflict is planned and sent again from its own timer. The mean delay is 5 ms for each retry that is pending on the node,
and for each earlier retry of the shard. Once that reaches 1 s, the periodic run takes over again. The merge protocol, its checks and its limit of four are unchanged.

| Time until `erased` | Before | After |
|---|---|---|
| 500 shards, five nodes on three cores of a loaded machine | 33.3 and 41.4 s | 22.1 to 27.2 s in three runs |
| 150 shards in the simulation, with a deadline of 23 s | 26.8 to 31.1 s on 3 seeds | 16.0 to 18.3 s on 13 seeds |

**What remains:** The merges still take time in proportion to their number: those five nodes finished 70 to 100 a second, and erased 1,000 shards after 36.3 s. That many bounds, or fewer on slow disks, can therefore exceed
a deadline of under a minute. A merge that is given up is also offered again only after 10 s, because each attempt may refuse cross-shard writes.
A stall with 2,000 shards on those three cores had [another cause](large-purge-stalls-cluster.md).
Left to try: merge many empty shards in one step, which changes the protocol.

**Test:** `TestPurgeOfManyBoundsIsErasedByItsDeadline` and `TestLastingConflictLimitsTheRateOfOffersForPurgedBounds` in `internal/simulation`.
`TestPurgeOfMoreBoundsThanCanMergeIsErasedByItsDeadline` shows the remainder, and is expected to fail.

**Cost:** More refused offers, each with a read of the shard's first row: 3,800 for 499 merges. Under a lasting conflict, as with a node down, a shard makes up to 200
early retries before it returns to the old rate. They also continue while the directory is unavailable. No format changes.
