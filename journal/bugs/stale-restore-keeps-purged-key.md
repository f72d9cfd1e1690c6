# A restore with `--allow-stale` kept the bounds of its stale spans after their keys were erased

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** A shard whose bound was a row's key was stale in a restore. The new cluster purged that row, and `purge wait` succeeded.
The key stayed in `directory-cache`, in a table of the directory and in `status -o json`.

**Cause:** The restore's record lists the stale spans, and those without a base. It is a setting of the directory that nothing cleared.

**Fix:** The write that ends a restore, or its cancellation, keeps only the timestamps of those spans. The directory's leader does the same for an earlier restore once the cluster has version 6.
A recovery that takes shards back into the restore plans the same time again, and needs stale spans with the same timestamps. A checksum of the bounds would be exact, but would confirm a guess of an erased key.

**Test:** `TestEndedRestoreKeepsNoBoundOfAStaleSpan`, `TestUpgradeRemovesTheStaleBoundsOfAnEarlierRestore`, `TestRestoreLeavesOutASpanWhoseBaseHasExpired`
and `TestStaleRestoreIsRepeatedAfterARecoveryThatLostItsEnd` in `internal/simulation`.

**Cost:** Only the command's output, and the status of a running restore, have the bounds. If the source of a drill has since covered more of a stale span, the shards that a recovery takes back into that drill stay closed.
It needs cluster version 6, because an older node reads a missing span as all keys.
