# A receipt expired while a stopped node held its rows again

State: fixed

**Found by:** a model tester who followed earlier leads.

**How it showed:** A node reported from an old disk and stopped. The receipt returned to `committed`, expired nevertheless, and its rerun removed newer rows.

**Cause:** Expiry followed the marks of the first erasure, and ignored the lowered watermarks.

**Fix:** No receipt expires above the current watermarks, or within the retention of the end of a regression that affects it. The latter period follows the wall clock alone.

**Test:** `TestReceiptIsKeptForTheRetentionAfterARestoredDiskIsErased` in `internal/simulation`.

**Cost:** After a regression, all receipts above its watermark are kept for another retention.
