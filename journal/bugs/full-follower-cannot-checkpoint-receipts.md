# A full follower with many receipts loses space with each restart

State: fixed

**Found by:** a change of the replication's timing, under which `TestFullFollowerRestartsAfterManyPurges` failed. It fails without that change too, for the third follower instead of the first.

**How it showed:** The follower had 80 KiB of log and 500 KiB free, and never finished a checkpoint. About start 480 failed.

**Cause:** `GetAppendSpace` estimated a checkpoint as three times the log, but a checkpoint rewrites all unpublished receipts, about 700 KiB here.

**Fix:** The estimate includes them, so the follower falls behind while its checkpoint still fits.

**Test:** `TestFullFollowerRestartsAfterManyPurges` in `internal/store` now runs each of the four followers. Two fail without the fix.

**Cost:** A node with a full disk sums its receipts at each measurement.
