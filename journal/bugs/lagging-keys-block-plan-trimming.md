# After a recovery, purged bounds that limit all keys block every erasure

State: fixed

**Found by:** a seed of the simulation, one of about 7,000. No release had it.

**How it showed:** Two nodes were lost, all shards were purged and merged into one, and the cluster was recovered. No purge became `erased` afterwards.

**Cause:** A cycle of three waits. The purged bounds limited the watermarks of all keys, and waited for the [trimming of the plan](../trimmed-plans.md). That waited for the base of the watermarks.
The directory stored a round only if some key's watermark rose, and no key had the base.

**Fix:** A round is also stored if its base is the first above the last recovery. Storing every higher base failed `TestReceiptOfAPolicyReplacesItsErasedOnes`:
a policy's receipt that the base passes while its own span lags is never replaced, and expires like any other.

**Test:** `TestBaseOfTheWatermarksPassesARecoveryWhileAllKeysLag` in `internal/simulation` checks that rule with a hold. Only the seed had the whole cycle, and it passed with the fix.

**Cost:** At most one more write of the directory for each recovery.
