# A merge before `recover finish` erases the rows of a lost hold

State: fixed

**Found by:** a model tester of the fixes for holds in recoveries.

**How it showed:** The directory lost a legal hold that the data shards had, in a cluster without a repository. After `recover` and `shard merge`, the hold was created again, but its purged row was gone.

**Cause:** A successor [keeps its GC thresholds](known-recovery-loses-hold-and-revocation.md), but a merged shard takes the higher of two. Only the hold had kept the two shards apart.

**Fix:** Data shards begin no merge while their garbage collection is suspended.

**Test:** `TestMergeKeepsTheVersionsOfAnUnfinishedRecovery` in `internal/simulation`.

**Cost:** Small shards stay apart until `recover finish`.
