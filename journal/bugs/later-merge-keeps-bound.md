# A later merge ends the wait for a watermark step, so the purged bound stays after `erased`

State: fixed

**Found by:** a model tester of the fixes for watermarks and the ledger, on real processes. The fix of [known-bound-in-watermarks](known-bound-in-watermarks.md) did not cause it, but misses it: `6eb0c2a0` has it too (1 of 1 runs).

**How it showed:** A node with a replica before a purged bound was down past the deadline. The bound was merged away, and `shard merge` then joined the merged shard with the next, whose watermark had passed the purge.
By reading, a merge by size does the same. The node returned. At `erased`, the key was in `directory-cache` on all four nodes, and in the directory's logs and tables.
It stayed for about 21 s with a deadline of 30 s. That showed in 3 of 3 runs, and in 0 of 3 without the second merge.

**Cause:** `hasRemovableStep` requires the highest watermark of the whole current shard to be below the purge. After the second merge it is not, although the step at the purged bound remains.
The replicas take that for the step's removal, and ask for a target. Only the round that reports `erased` levels the record.

**Fix:** From cluster version 7 the directory [levels the merged shard](../stored-receipt-states.md), so the replicas wait for every step, whatever its height.

**Test:** `TestLaterMergeKeepsNoWatermarkStepAtAPurgedBound` in `internal/simulation`.
