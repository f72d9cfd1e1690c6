# Point deletes on full disks pause the applies, and then nothing can free space

State: fixed

**Found by:** a model tester of storage.

**How it showed:** After about a million point deletes on five full disks, purges and deletes failed with `OVERLOADED`, and reads timed out.

**Cause:** The versions of the deletes filled the reserve. Flushes failed, the write buffers passed their limit, and applies paused,
including those of range deletes and GC thresholds.

**Fix:** Point deletes are [refused while flushes still fit](full-disk-node-exit.md). A node in that state admits no new rows, so it
pauses only at 150% of the write buffers instead of 125%. That lets a range delete through even if the disk filled while the buffers were
full. It also flushes early and releases full log segments.

**Test:** `TestPointDeletesLeaveSpaceForRangeDeletes` and `TestRangeDeleteIsAppliedAlthoughFullBuffersCannotBeFlushed` in `internal/store`.

**Cost:** On a full disk, the write buffers may take a quarter of their budget more.
