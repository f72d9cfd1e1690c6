# One request for many spans

A sidebar shows the newest message of 200 channels. That took 200 scans. A multi-get of 200 changing keys was one request, but took 14 to 17 round trips,
because a latest read of several shards returns the rows of one instant: it asks every leader twice, and suspends their commits if a key has changed.

## The design

A multi-scan is a job of the coordinator. It fixes one timestamp for the union of its spans as a multi-get does, and then runs the ordinary page scan for each span, 256 at once.
No replica knows of it, so it needs no cluster version: only the node that receives it must be new. Its result travels as a page whose rows are the encoded pages,
so the budgets of large responses apply unchanged.

With `unordered`, each span or shard is an ordinary latest read. Five nodes had ten shards, a round trip of 20 ms on every connection, and 100 puts per second on the keys. One run, 60 calls each:

| 200 channels | p50, ms | p99 |
|---|---|---|
| 200 concurrent gets from the Go client | 46 | 56 |
| Multi-get; without the puts | 293; 135 | 393; 152 |
| Multi-get, unordered | 67 | 77 |
| Multi-scan | 307 | 396 |
| Multi-scan, unordered | 68 | 75 |

The unordered forms take one forwarded read, which is three round trips. The Go client could save the third by dividing the request itself. That would be a second
implementation for one client, whose concurrent calls already do it. The ordered forms are as slow as before; their cost is the promise.

An unordered response has the highest of its pages' timestamps. Zero was the other choice, but the clients order their later writes above the timestamps that they have read.

**A limit that remains.** A page can have 1 MiB, and a node charges forwarded reads by their shard's recent results. A multi-scan of large rows on a shard whose results were small can so have 256 pages
in flight before the limit of 16 MiB ends it. That is [the known bug of forwarded reads](bugs/forwarded-read-memory.md), now reachable with one request.

## Interactions

| With | Test, or why there is none |
|---|---|
| Splits, merges, moves, cross-shard writes, purges, loads, elections, old disks | `TestSeeds` makes a quarter of its multi-gets multi-scans, a third of them unordered, and the checker judges each page. |
| The same, for an unordered multi-get | Each part is the latest multi-get of one shard, which the seeds check. The checker cannot judge the whole, which has no timestamp per key. `TestUnorderedMultiGetHasEveryAcknowledgedWrite` |
| Roles, holds | The gateway checks every span, and each page's replica checks its own. `TestRequestsNeedPermissionOnEveryKey`, and the revocation tests of `request_policy_test.go` |
| Rate limits | Each span is charged its limit, and then its share of the rows. `TestRateLimitRefusesOnlyTheRowsOfItsSpan` |
| Feeds | The Python and TypeScript clients hold it back for a starting feed, as they do a scan. Not tested separately. |
| Erasure, seals, backups, recovery, full disks | It writes nothing of its own. |
| Mixed releases | A node of 0.13.0 refuses a multi-scan, and ignores `unordered`, which only makes the read stronger. |
