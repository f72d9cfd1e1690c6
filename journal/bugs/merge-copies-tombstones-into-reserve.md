# The merge of a purged bound copies range tombstones into the reserve

State: open

**Found by:** a model tester of the fixes for full disks. The fix of [full-disk-keeps-purged-bound](full-disk-keeps-purged-bound.md) caused it, so no release has it.

**How it showed:** Three nodes had volumes of 300 MiB. The shard of a purged bound had 15 MB of range tombstones in its history when the bound was due, and another program filled the volumes.
The merge copied all of them. In four runs, the lowest usable space was 472 KiB to 3.7 MiB, against 12 MiB in the control. Three runs refused point deletes, and one also range deletes.

**Cause:** `copyChunk` counted only records towards `maxReserveCopyBytes`.

**Test:** `TestMergeOfAPurgedBoundCopiesNoLargeTombstonesToFullDisks` in `internal/simulation`.
