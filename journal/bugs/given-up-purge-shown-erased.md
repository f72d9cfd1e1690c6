# The console and the erasure metric pass over a given-up purge

State: fixed

- **Found by** a model reviewer of the console.
- **Symptom.** After `recover` gave up a purge, the console said that everything was erased and `tidemark_erasure_lag_seconds` was healthy, while `get` returned the row.
- **Cause.** Both report the watermark, which says that no file holds a deleted version. The rows of a given-up purge are not deleted.
- **Fix.** Each node of a successor cluster lists the given-up receipts once, and reports no erasure beyond the oldest until erased purges cover its spans and cutoff.
  Holding back the watermark itself would have kept every later receipt from becoming `erased`, the repetition's too.
- **Limits.** A purge whose receipt was lost too is unknown to the cluster. A given-up receipt expires like any other.
- **Test.** `TestGivenUpPurgeCountsUntilItsRepetitionIsErased`.
- **Cost.** None without a recovery. Otherwise a scan of the receipts since the oldest kept entry, at each start of a node.

**A second case.** A node stopped checking a given-up purge once a repetition of it was erased. If that repetition was then undone, the console passed over the
purge until a restart. A node now counts the undone purges with each check, and checks all given-up purges again when the count changes. The same test covers it.
