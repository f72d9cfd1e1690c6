# Point deletes of a few large rows free no space

State: fixed

**Found by:** a model tester of storage.

**How it showed:** After 400 rows of 256 KiB among 40,000 small ones were deleted, the tables kept their 100 MiB for over 100 s. Range
deletes freed it in 12 s.

**Cause:** The garbage of point deletes is estimated as deletes over puts, by count. Overwritten values count as no garbage at all. A sibling hits range
deletes: a row that spans many sample distances has at most one sample, so three rows of 2 MiB among 20,000 small ones count as little of their table.

**Failed attempt:** `261267e` looked up each table's samples in the later tables and the write buffers, in the background, and merged a table with the later ones if enough
samples were shadowed. It also sampled a large row once for each distance. The tester's case shrank to 4 MiB after 12 s. But samples are spaced by raw bytes, and were taken
as fractions of the file, so large compressible rows then dominated the estimate. [Purges among them freed nothing](compressible-rows-hide-garbage.md), and overwriting them
[kept a full disk full](futile-rewrites-keep-disk-full.md). This bug only delays free space until a merge or erasure, so the commit was undone.

**Fix:** The same search, over [samples that are spaced by stored bytes](../table-revisions.md#garbage-in-stored-bytes).

**Tests:** `TestPointDeletesAndOverwritesOfLargeRowsFreeTheirSpace` and `TestRangeDeleteOfAFewVeryLargeRowsFreesTheirSpace` in `internal/lsm`.
