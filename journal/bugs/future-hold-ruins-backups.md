# A legal hold with a future timestamp ruins every backup

State: fixed

**Found by:** a model tester of the guards between tenants.

**How it showed:** A tenant created and released a hold at 2^64-1. `backup verify` passed, but every restore failed. With a hold one year ahead, the restored cluster
committed a year ahead, and erased nothing.

**Cause:** `CreateHold` had no upper limit. The ledger's `highest_timestamp` followed the hold for good, and a restore or a recovery starts above that value.

**Fix:** A hold's timestamp has the limit of a read's, and the ledger no longer follows it. A restore lowers a later hold to its own start. A reader replaces a stored value that
leads all receipts, policies and files by over a minute with the highest of those, unless the writer has cluster version 4. Limiting it by the clock was rejected,
because a late clock would put new writes below old cutoffs. A cluster that was already restored into the future stays there: its own files have those timestamps.

**Test:** `TestHoldWithAFutureTimestampIsRefused` and `TestRepositoryWithTheFutureHoldOfAnEarlierReleaseRestores` in `internal/simulation`.

**Cost:** If the ledger of an earlier cluster version has waited over a minute for a shard, a restore with late clocks may repeat timestamps of writes that no backup has. Not measured.
