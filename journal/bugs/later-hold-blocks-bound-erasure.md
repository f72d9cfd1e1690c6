# A hold that keeps none of a purge's rows can keep its receipt from being erased

State: fixed

**Found by:** a model tester of the fixes for purged shard bounds.

**How it showed:** A purge covered a shard bound while one of three nodes was down. After the purge had left the history, a legal hold was created on the tenant.
The node returned more than an erasure deadline later. The receipt stayed `committed` until the hold's release, with the delay `confirmation`, which does not name the hold.

**Cause:** Shards did not merge under a hold whose history is due for erasure, and `erased` waits for the merge that removes the bound. Each step of a copy has the
source's GC threshold as its watermark, and a log has one watermark for all keys, so that merge would return other tenants' erased purges to `committed`.

**Fix:** Under such a hold the bound moves to the first key with a held version, so that the source is empty. Its steps have no watermark, and omit the hashes of values
that have left the history. A step with a version or a newer hash cancels the merge, and the shard splits again.

**Test:** `TestLaterHoldDoesNotDelayTheErasureOfABound` and `TestBoundLeavesUnderAHoldThatKeepsItsRowsAndOtherReceipts` in `internal/simulation`.

**Cost:** Under such a hold, the merge waits until the results that the source has inherited have expired or left the history. Writes that keep arriving between the
bound and the first row still delay it.
