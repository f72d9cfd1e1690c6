# Point deletes of a few large rows free no space

State: fixed

**Found by:** a model tester of storage.

**How it showed:** After 400 rows of 256 KiB among 40,000 small ones were deleted, the tables kept their 100 MiB for over 100 s. Range
deletes freed it in 12 s.

**Cause:** The garbage of point deletes was estimated as deletes over puts, by count. Overwritten values counted as no garbage at all. A sibling also hit range
deletes: a row that spanned many sample distances had at most one sample, so three rows of 2 MiB among 20,000 small ones counted as little of their table.

**Fix:** A background task looks up each table's samples in that table, the later ones and the write buffers, once they hold a version older than the history. It records in memory when each sample is
shadowed. That advances the GC threshold, and merges the table with the later ones. Rewriting the table alone would drop nothing, and repeat forever. The estimate by count remains,
because it is finer for ordinary rows. New tables sample a large row once for each distance. The tester's case now shrinks to 4 MiB after 12 s.

**Limits:** The garbage is a fraction of all the tables that the merge needs. Tables from before the fix keep their samples until they are rewritten.

**Tests:** `TestPointDeletesOfLargeRowsFreeTheirSpace` and `TestShadowedRowsOfASmallTableAreFreedWithoutTheOlderTables` in `internal/lsm`;
`TestIdleShardFreesTheSpaceOfAFewLargeRowsWithinAMinute` in `internal/store`.

**Cost,** not measured: After each start, and for each new table, the filter blocks of the later tables are read once, and a data block for each match. A changed write buffer with a version older
than the history is passed over every 10 s, or every sweep on a full disk. Overwrites now cause rewrites, under the same budget as deletes.
