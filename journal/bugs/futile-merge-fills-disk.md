# A merge of tables that cannot fit is repeated for ever, and takes the whole reserve each time

State: fixed

**Found by:** a model tester of the fixes for full disks. It predates them.

**How it showed:** A shard had 90 MiB in four or five tables, on volumes with 72 MiB left (reserve: 75 MiB). Every two seconds the node wrote about 69 MiB, failed and started again: 1.6 GiB in 40 s.
Up to 42 of 164 point deletes were refused. With 120 MiB left, it wrote 2 MiB and refused none.

**Cause:** The size-tiered choice ignored the free space, and the scheduler repeated it one sweep after `ENOSPC`. The fix of [futile-rewrites-keep-disk-full](futile-rewrites-keep-disk-full.md) covered only reclamations.

**Fix:** Every plan except an erasure now passes the check of reclamations: both the estimate of its output, and the length that a failed attempt has reached, must fit in the space for compactions.
That also holds just above the reserve. If the largest merge does not fit, a smaller one of newer tables is chosen. The periodic check of space plans the shard again.

On real processes the node wrote 2 MiB in 40 s and refused none of 147 point deletes, like the control (one run each).

**Limit:** An erasure that does not fit is still repeated: see [large-shard-blocks-erasure](large-shard-blocks-erasure.md).

**Cost:** The estimate includes overwritten rows, so a merge that would just have fitted may wait. Reclamations count those rows as before. No format changes.

**Test:** `TestMergeOfTablesThatDidNotFitIsNotRepeatedInEachSweep` in `internal/store`. Without the fix it creates 199 tables in two minutes.
