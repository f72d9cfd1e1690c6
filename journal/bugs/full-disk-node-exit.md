# Point deletes on a full disk make followers exit, and they cannot start again

State: fixed

**Found by:** a model tester of storage.

**How it showed:** Three followers with small disks exited with ENOSPC seconds after the rows were deleted by key. Each restart failed on
the rewrite of the manifest.

**Cause:** Deletes were admitted without limit, although a point delete adds a version. Once flushes failed, the log could not be truncated,
and took the last byte.

**Fix:** The reserve is spent in steps, which followers report with two new message flags. Point deletes are refused from about half of it,
so that flushes and compactions still fit. Range deletes are refused only in its last eighth, and only if no quorum has more. The commands
that finish writes or free space are never refused, and neither are seals and the directory's writes, which are the remedies. In the last
sixteenth a follower takes no entries and a leader hands over, which bounds those too and leaves room for a start. Exempting point deletes
while the write buffers are small was rejected: each flush renews that exemption, until no checkpoint fits. A one-time allowance serves
instead. The log also [waits for space](foreign-full-disk-exit.md).

**Test:** `TestPointDeletesLeaveSpaceForRangeDeletes` and `TestRangeDeletesLeaveSpaceForAStart` in `internal/store`.

**Cost:** Point deletes can fail with `DISK_FULL`. A shard whose majority has under 64 MiB free refuses purges too, and under 32 MiB it
commits nothing.
