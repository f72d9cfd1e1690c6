# A scan after `watch` misses the writes that are in progress, and so does the feed

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** A Python program called `watch`, and then made a latest scan of the span, while another client wrote there. 40 to 76 of 300 copies lacked a row,
and as many kept a purged one. In each printed case, `scan's timestamp < commit <= feed's start`.

**Cause:** The default start is a cutoff, which covers the writes that are only logged or prepared. The feed resolved it at once. A latest read takes its shards'
highest applied timestamp, which could still be lower. So [waiting for the start](watch-starts-at-first-iteration.md) in the client was not enough.

**Fix:** Before its first response, a feed with a default start makes each shard of its span commit an entry at or above that start. Every later latest read or cutoff
of those shards is then at least as high, on any client. The start does not wait for prepared writes: a read at or above it does that, or has them commit higher.
The request to the shards is that of a paged scan, which is older than feeds, so it needs no gate. A feed with a given start is unchanged, and so is a resumed one.

Rejected by reading: starting at the timestamp of a latest read. That of an idle shard is old, and may precede the history.

**Test:** `TestLatestScanIsNotBelowTheStartOfAnEarlierFeed` and the other tests of `feed_start_test.go` in `internal/simulation`, with full disks, splits, merges and crashes.
In the reproduction, all 300 copies are right, and all 300 with writes that cross shards.

**Cost:** One more request to each shard, and an empty entry on an idle one. The cutoff already needed a quorum of each; the start now also needs a leader that commits
within 5 s, or fails with `UNAVAILABLE`, which the clients retry. Three idle nodes shared three cores, and these are the medians of nine starts in one run:

| Shards | Before | After |
|---|---|---|
| 1 | 2.0 ms | 2.7 ms |
| 500 | 10 ms | 32 ms |
