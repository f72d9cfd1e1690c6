# A read on the loop waits for the disk to update a table's access time

State: fixed

**Found by:** a model tester of the loop's reads of kernel-cached blocks, on a real process. No release has it.

**How it showed:** On ext4 with `relatime`, the device's writes stalled during a journal commit, and the tables' access times were two days old.
One get of a kernel-cached block stopped the loop in `touch_atime`. A get of another key then took 362 ms, and 28 ms with release 0.13.0, where a worker waited instead.

**Cause:** `RWF_NOWAIT` covers the data, but not the update of the inode. That follows the first read of each day, and the first after each revision.

**Fix:** Files are opened with `O_NOATIME`. The kernel refuses that for another user's files, which a node does not create.

**Test:** `TestReadsKeepTheAccessTime` in `internal/env/osfs`.

**Cost:** One system call for each opened file.
