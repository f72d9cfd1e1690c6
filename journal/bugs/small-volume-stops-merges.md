# A small volume for the log or the data directory stopped the merges of tables on a large one

State: fixed

**Found by:** a model tester of the fix of [futile-merge-fills-disk](futile-merge-fills-disk.md), which caused it. No release has it.

**How it showed:** With `tables/` on a volume of 4 GiB and the data directory on one of 16 MiB, a node had 38 tables after 300 MiB, instead of 2.

**Cause:** The space for compactions was that of the volume closest to its reserve, and now limited all merges.

**Fix:** It is that of the tables' volume.

**Test:** `TestSmallLogVolumeDoesNotLimitCompactions` in `internal/store/diskspace`, which the tester saw fail before the fix.

**Cost:** None.
