# A receipt says `erased` while a stopped leader's log holds the value, in a write that no follower got

State: fixed

**Found by:** the project's own argument for [erasure while a node is down](../absent-nodes.md). A model tester of deletion showed it on real processes.

**How it showed:** A batch repeated the value of a row, with a home key in another shard. That shard's leader logged it and stopped before any follower had it.
A purge of the row was `erased` after 16 s, while the stopped node's log held the value.

**Cause:** A home shard recorded the keys of other shards in its `Exposure` only when it applied their write. No survivor applied this one.

**Fix:** From cluster version 4, a leader logs such a write only if the applied `Exposure` already covers its keys at the timestamp of the preceding entry.
That timestamp bounds the entry's erasure watermark, and so that of any node which holds it. Otherwise the leader first commits a `RecordExposure`, and the write waits.
Each record, and each applied write, reaches 4 s ahead, so a shard with steady cross-shard writes needs no further command. The 4 s affect only the cost:
the check compares timestamps of one log, and no clock.

Rejected on paper: treating every absent voter as holding all keys, which would stop all erasure while any node is down.

**Test:** `TestReceiptWaitsForTheUnreplicatedWriteOfAStoppedLeader` in `internal/simulation`.

**Cost:** One more log round for a cross-shard write whose home shard has had none for those keys in the last 4 s, and receipts wait for an absent
replica of a home shard for writes that are up to 4 s older. Not measured.
