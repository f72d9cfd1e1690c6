# The merge of a purged bound copies range tombstones into the reserve

State: fixed

**Found by:** a model tester of the fixes for full disks. The fix of [full-disk-keeps-purged-bound](full-disk-keeps-purged-bound.md) caused it, so no release has it.

**How it showed:** Three nodes had volumes of 300 MiB. The shard of a purged bound had 15 MB of range tombstones in its history when the bound was due, and another program filled the volumes.
The merge copied all of them. In four runs, the lowest usable space was 472 KiB to 3.7 MiB, against 12 MiB in the control. Three runs refused point deletes, and one also range deletes.

**Cause:** `copyChunk` counted only records towards `maxReserveCopyBytes`. Two more steps, found by reading, write a shard's tombstones to the manifest again: the split before the merge, and `BEGIN` in the target.

**Fix:** While a replica of the target has a full disk, the merge is cancelled before it logs the chunk with which its tombstones reach 512 KiB. They precede the rows, so such an attempt copies nothing.
A full voter refuses `BEGIN` if the target's tombstones exceed both 512 KiB and its space for compactions. The split uses the reserve only with at most 1 MiB of tombstones.

On real processes nothing was refused, and the lowest usable space was 19 and 15 MiB (two runs), against 18 MiB in the control.

**Rejected, on paper:** Counting the source's seals and stored results, of at most 8 MiB. Every busy shard has results, so one full disk would again keep its bound.

**Tests:** `TestMergeOfAPurgedBoundCopiesNoLargeTombstonesToFullDisks` and `TestPurgedBoundRewritesNoLargeTombstonesOnFullDisks` in `internal/simulation`.

**Cost:** In those cases the bound stays until the disk has space, or the tombstones have left the history (the copy) or are dropped (the rewrites). Purges that keep up such an amount delay its erasure
for as long as the disk is full, as in release 0.12.0. A cancelled attempt is repeated every 10 s. No format changes.
