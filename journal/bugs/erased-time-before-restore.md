# A restored held purge was reported as erased at a time before the restore

State: fixed

**Found by:** a model tester of the backups.

**How it showed:** The rows stayed until the hold's release, but `erased_timestamp` preceded the restore.

**Cause:** The empty cluster had recorded watermarks above the purge. The restore lowered the watermarks, but the marks still gave the time of erasure, and started the receipt's retention.

**Fix:** Marks from before the restore's last row count for neither. That also corrects clusters that an earlier release restored. Recording the restore as an ended regression would still give a time before the release.

**Test:** `TestRestoredHeldPurgeIsErasedAndExpiresOnlyAfterItsRelease` in `internal/simulation`.

**Cost:** The time of erasure of every restored receipt follows the restore.
