# A purge of 1,200 or more shards stalls every tenant

State: fixed

**Found by:** a model tester of the merges of purged bounds.

**How it showed:** One purge covered 1,200 to 2,000 shards of one row each, on five local nodes with `--history 4s`. From 10 s after the commit, requests of
other tenants took 4.7 s or longer, and with 2,000 shards timed out after 30 s. After a purge of one shard the slowest took 186 ms. No row was lost. 0.11.0 has it too.

**Cause:** Each finished checkpoint and each finished compaction planned the compaction of every waiting shard again, on the event loop, even with no free slot.
Each finished checkpoint also visited every replica that pinned the log. These took 66% and 10% of the CPU samples. Both are quadratic in a node's replicas.

**Fix:** A pass over all requests leaves those without a slot in a queue, most urgent first. A free slot takes the next of them, and plans only that shard again.
The next pass runs when the queue is empty, or after 100 ms for each 64 queued shards. A request stays until a pass finds nothing to compact, so none is dropped.
Finished checkpoints truncate the log once for each 64 of the node's shards, in addition to the truncation every 100 ms.

| Steps when all shards checkpoint and compact | 40 shards, before | 400, before | 40, after | 400, after |
|---|---|---|---|---|
| Plans | 2,311 | 249,559 | 256 | 5,068 |
| Visits of the log's pins | 862 | 64,063 | 862 | 9,972 |

With 2,000 shards on three cores, the slowest write to a shard outside the purge now took 204 ms with a deadline of 30 s, and 228 ms with one of 24 h.
That many merges still [miss a deadline of 30 s](many-bounds-miss-deadline.md).

**Failed attempt:** The queue with a pass every 100 ms ended the stall, but was still quadratic, with 15,437 plans at 400 shards.

**Test:** `TestStepsOfACheckpointBurstAreLinearInTheShardCount` in `internal/store`.

**Cost:** A new request is ranked, and the rate of compactions is updated, only in a pass: within 100 ms if at most 64 shards wait, and within 3.2 s if 2,000 do.
With over 64 shards, a log segment may be released up to 100 ms later. No format changes.
