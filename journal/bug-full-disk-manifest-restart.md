# A node cannot start if its manifest is larger than its free space

State: open

**Found by:** a model tester of the storage fixes. `128b67c` has it too.

**How it showed:** Puts filled disks of 120 MiB to their reserve, and purges of 100,000 spans were then accepted. `MANIFEST` had 20 MiB, with
9 to 17 MiB free. Every start of all five nodes failed with `rewrite manifest: ... no space left on device`. No data was lost, but only a
larger volume helped.

**Cause:** `manifest.Open` always writes a second copy. The manifest holds the tombstones, whereas the
[reserve for a start](bug-full-disk-node-exit.md) depends only on the disk's size and the memory budget, and is at most 32 MiB.

**What is left:** No fix was attempted, for lack of time. After ENOSPC, `Open` could truncate the file to its last valid frame, make that
durable and keep appending. Each step of the reserve should also include the manifest's size, because erasure needs a rewrite too.

**Test:** `TestNodeStartsWithAManifestLargerThanItsFreeSpace` in `internal/store`.
