# A full follower with many receipts loses space with each restart

State: open

- Group: Outages and crashes
- Trigger: A follower's disk is full while its shard logs over a thousand purges whose receipts the directory does not collect, and the node then restarts hundreds of times
- Effect: Each start keeps 1 KiB of log, until one fails with "no space left on device"
- Workaround: Free space on the disk

**Found by:** a change of the replication's timing, under which `TestFullFollowerRestartsAfterManyPurges` failed. It fails without that change too, for the third follower instead of the first.

**How it showed:** The follower had 80 KiB of log and 500 KiB free, and never finished a checkpoint. About start 480 failed.

**Cause:** Inferred: `GetAppendSpace` estimates a checkpoint as three times the log, but a checkpoint rewrites all receipts, about 700 KiB here.

**Fix:** None was tried. The estimate should include the size of the last checkpoint's metadata.

**Test:** `TestThirdFullFollowerRestartsAfterManyPurges` in `internal/store`, which is allowed to fail because the amounts depend on the schedule.

**Cost:** None.
