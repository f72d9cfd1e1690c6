# A node could not start if its manifest was larger than its free space

State: fixed

**Found by:** a model tester of the storage fixes. `128b67c` has it too.

**How it showed:** Puts filled disks of 120 MiB to their reserve, and purges of 100,000 spans were then accepted. `MANIFEST` had 20 MiB, with
9 to 17 MiB free. Every start of all five nodes failed with `rewrite manifest: ... no space left on device`. No data was lost, but only a
larger volume helped.

**Cause:** `manifest.Open` always wrote a second copy. The manifest holds the tombstones, whereas the
[reserve for a start](full-disk-node-exit.md) depends only on the disk's size and the memory budget, and is at most 32 MiB.

**Fix:** After ENOSPC, `Open` writes the last frame again, cuts off what follows it, syncs, and appends to the same file. The first start after an
upgrade from format version 1 or 2 still needs the copy, because only a rewrite names the owner.

**Test:** `TestNodeStartsWithAManifestLargerThanItsFreeSpace` in `internal/store`, and `TestManifestWithoutRoomForARewriteIsContinued`.

**Cost:** Such a node reports no erasure until a rewrite fits, because the age of the superseded checkpoints in the file is unknown.
