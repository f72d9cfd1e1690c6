# A purge of large rows with many versions passed the size limit

State: fixed

**Found by:** a model tester of the fixes to tables and size estimates.

**How it showed:** Each tenant had 4 rows of 4 MB, each saved 30 times within the history. 5 of 10 purges of 16 MB passed `--max-size 2MB`, as they did at `b80e273`.

**Cause:** The sample of a table with large rows has 16 blocks. It was drawn from all versions, so it often held no current row, and the estimate was zero.

**Fix:** An index record with the same separator as the previous one leads only to older versions of that key. The sample omits such blocks and subtrees, without reading
them. A row then has about two candidate blocks in a table, however many versions it has. All 10 purges are refused on real processes.

**The second cause:** The index does not show rows that a later table or a tombstone has removed. The sample had at most 256 blocks or 16 MiB of a table, whatever the limit,
so it missed the few remaining rows of a large span. The lookups of the sampled entries thinned out without a bound too.

**The second fix:** Both caps are gone: a sampled block or entry stands for about 1/128 of the limit at most. A small limit can then need the whole span, which
[had stopped compaction](../purge-size-estimates.md). So the estimate runs in pages of 1 MiB, each a task of its own, and ends after 4 s. The purge is then refused, and the
error names `--allow-large`. If fewer than 16 pages ran in that time, the workers were busy, and the error is one that clients retry.

**Tests:** `TestSizeAndUsageCountRowsWithManyVersions` and `TestSizeCountsTheFewRemainingRowsOfALargeSpan` in `internal/lsm`, and
`TestSizeCheckRefusesAPurgeThatItCannotDecide` in `internal/simulation`.

**Cost:** One comparison for each index record that a sample passes. A table of more than twice the limit gets a larger sample than before.

**Loaded rows.** Any replica that had reached the cutoff could measure, which loads made wrong: they add rows below an old cutoff. A model tester paused a
leader, imported 30 MB, and sent the purge to the resumed node. It passed a limit of 10 MiB in one of three runs. The leader now measures the stored bytes after a read index,
and a replica estimates only once it has reached that leader's timestamp. Leaving the estimate to the leader alone failed the test of an unresolved cross-shard write.
Requiring the leader for the stored bytes failed every purge through a node that was cut off from it, so the leader's timestamp is then fetched through a relay. A majority's highest timestamp, tried first, can be uncommitted, and was refused as in the future.
The test is `TestSizeCheckCountsALoadThatAFormerLeaderHasMissed`.
