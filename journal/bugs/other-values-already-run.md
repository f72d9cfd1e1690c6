# A batch with other values got `Already run` after a restore or an import

State: fixed

**Found by:** a model tester of the fixes for purge names. No release had the bug.

**How it showed:** A restored cluster acknowledged a batch that reused a name with another value, and stored nothing. Release 0.9.0 refuses it.

**Cause:** To answer [identical reruns](rerun-refused-after-import.md), a shard compared no old version once it was restored, or had loaded any tenant's row as new as the batch.

**Fix:** A value is ignored only if a receipt shows that its key was purged since. In doubt, the rerun is refused rather than acknowledged.

**Test:** `TestRerunWithOtherValuesIsRefusedAfterLoadsAndARestore` in `internal/simulation`.

**Cost:** Below cluster version 5, and after a restore, the identical rerun is refused again if an unnamed point delete and an import have given a key another value with the batch's timestamp.
