# A flush of a held shard lowers the watermark of every key

State: fixed

**Found by:** a model tester of deletion.

**How it showed:** While a tenant under a legal hold kept writing, other tenants' receipts returned to `committed` with the delay
`restored_disk`, and missed their deadline.

**Cause:** A flush registered its unfinished table for all keys, with the held shard's old GC threshold.

**Fix:** The table is registered for its shard's span. The flush still reads its buffers without bounds. Compactions, splits and snapshots
already gave their spans.

**Test:** `TestFlushLowersOnlyTheWatermarksOfItsShard` in `internal/lsm`.

**Cost:** None.
