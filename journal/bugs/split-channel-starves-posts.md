# After a split inside a busy channel, posts with an add starve

State: fixed

**Found by:** a model tester of the clients' record.

**How it showed:** 1,000 senders each posted once a second, with two preconditions, a timestamp key and an add. Once the shard had split among the
messages, 7 to 20 posts a second committed, and 1,317 failed after 30 s on a healthy cluster.

**Cause:** The split made each post cross shards. The counter's shard aborts a part while another add is prepared, but only after the home shard has logged the write.
Aborts took most of the log's capacity, and the clients' backoff favored new calls over old ones.

**Fix:** The home shard's leader keeps a write with adds out of its log until the preceding cross-shard write of each of its counters has finished
(`internal/replica/counter_queue.go`). That includes parts that other home shards have prepared there, which starved plain adds. A write follows the last one of every counter at
once, so the order has no cycle, and a retry keeps the position of its first attempt. Apply still detects every conflict, so the queue needs no gate.

Rejected: aborting the younger of two prepared parts can abort a write that its home shard has committed, and adding at the resolution cannot fail the batch on an overflow.

**Test:** `TestConcurrentAddsOfACounterCommitInTheirOrderOfArrival` and the other tests of `internal/simulation/counter_queue_test.go`.

**Cost:** Such adds still commit one at a time. The same workload, with five nodes on three busy cores, committed 235 to 362 posts a second after the split, none failed, and the longest took 5.3 s (one run).
An add waits up to 1.25 s behind a write whose shard is unavailable, before it gets the `CONFLICT` that it got at once. Waiting writes take up to half of a node's budget for proposals;
beyond that they get `CONFLICT` without being logged. Writes from different home shards still abort each other, but each home shard has only one in progress.
