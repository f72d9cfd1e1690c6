# An acknowledged purge is reported as not committed

State: fixed

**Found by:** model testers of deletion, of the clients and of the core, independently.

**How it showed:** After an outage of the directory, `GetPurge` answered `NOT_FOUND` for acknowledged purges, and `WaitForErasure` failed. A
node whose clock was two minutes ahead did so without an outage.

**Cause:** A receipt that the directory lacked counted as absent after 3 s, or at once if the node's wall clock made the purge over a minute
old. It was still in its home shard.

**Fix:** After half a second of polling, the lookup waits until every shard has released its receipts, and reads again. If a shard does not
answer, it fails as unavailable. No clock takes part. The waits that arrive at a node during one visit of the shards share the next.
Skipping the visit for an ID below `expired_through` was rejected, because that bound also lies above held receipts.

**Test:** `TestPurgeIsAbsentOnlyIfNoShardHoldsItsReceipt` in `internal/purge/receipt`.

**Cost:** A lookup of an unknown ID, or of a claimed name without a receipt, takes half a second and a visit of all shards, and needs each
shard's leader.
