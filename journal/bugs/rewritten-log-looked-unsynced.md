# The simulation took a rewritten log for an unsynced one

State: fixed

- **Found by** seed 25873 of commit `e881e2b`.
- **Symptom.** The invariant reported an early apply: index 50 was applied, and only 43 synced.
- **Cause.** A corrupt replica's kept log was being rewritten when a snapshot reopened it. Its entries through 56 were durable in their earlier
  segments, and the checkpoint at 50 was durable too. But `GetSyncedIndex`, which only the invariant uses, fell during a rewrite, and a reopened
  replica has no earlier sample.
- **Fix.** It counts the entries that were durable before the rewrite, until they are replaced. The invariant is unchanged, and the node's behavior
  was right.
- **Test.** `TestSyncedIndexCountsRewrittenButNotReplacedEntries`.
- **Cost.** One field per replica.
