# A hold that keeps none of a purge's rows can keep its receipt from being erased

State: open

**Found by:** a model tester of the fixes for purged shard bounds.

**How it showed:** A purge covered a shard bound while one of three nodes was down. After the purge had left the history, a legal hold was created on the tenant.
The node returned more than an erasure deadline later. The receipt stayed `committed` until the hold's release, with the delay `confirmation`, which does not name the hold.
Release 0.9.0 reported `erased` and kept the bound.

**Cause:** Shards do not merge under a hold whose history is due for erasure, and `erased` waits for the merge that removes the bound. Without the outage, that merge
precedes the refusal.

**Fix:** None is built. With the refusal removed, the purge was erased in the simulation. But each step of a copy has the source's GC threshold as its watermark, and a log has one
watermark for all keys, so by reading the erased purges of other tenants would return to `committed`. Exempting the bound again would report `erased` with the key in every node's files.
Left to try: merge under such a hold if no step has a record or the hash of a value, and give those steps no watermark.

**Test:** `TestLaterHoldDoesNotDelayTheErasureOfABound` in `internal/simulation`, which is expected to fail.

**Cost:** None.
