# A purge of large rows with many versions passed the size limit

State: partly fixed

**Found by:** a model tester of the fixes to tables and size estimates.

**How it showed:** Each tenant had 4 rows of 4 MB, each saved 30 times within the history. 5 of 10 purges of 16 MB passed `--max-size 2MB`, as they did at `b80e273`.

**Cause:** The sample of a table with large rows has 16 blocks. It was drawn from all versions, so it often held no current row, and the estimate was zero.

**Fix:** An index record with the same separator as the previous one leads only to older versions of that key. The sample omits such blocks and subtrees, without reading
them. A row then has about two candidate blocks in a table, however many versions it has. All 10 purges are refused on real processes.

**What is left:** The index does not show rows that a later table or a tombstone has removed. If those, or rows above the cutoff, are nearly all of a span, the sample can still miss the
few that the purge removes. One sampled block stands for about a sixteenth of the span's raw bytes in a table of rows above 1 MiB, and a 256th with small rows, whatever the limit.
No fix was attempted. A bound by the limit would read the whole span, which [had stopped compaction](purge-size-estimates.md).

**Tests:** `TestSizeAndUsageCountRowsWithManyVersions` in `internal/lsm`. `TestSizeCountsTheFewRemainingRowsOfALargeSpan` has the remainder as an expected failure.

**Cost:** One comparison for each index record that a sample passes.
