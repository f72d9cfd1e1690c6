# Point deletes of a few large rows free no space

State: open

**Found by:** a model tester of storage.

**How it showed:** After 400 rows of 256 KiB among 40,000 small ones were deleted, the tables kept their 100 MiB for over 100 s. Range
deletes freed it in 12 s.

**Cause:** The garbage of point deletes is estimated as deletes over puts, by count. Overwritten values count as no garbage at all.

**What is left:** No fix was attempted. The tables' samples, which are weighted by bytes, could be looked up in the newer tables.

**Test:** `TestPointDeletesOfLargeRowsFreeTheirSpace` in `internal/lsm`.
