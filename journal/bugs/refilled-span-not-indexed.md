# A purged span with new rows is not indexed after a restart or split

State: fixed

**Found by:** a model tester of storage.

**How it showed:** The keys behind 100,000 tombstones were written again, and an unrelated purge followed. After each restart or split, the first scan
at a timestamp before the new rows was 60 to 160 times slower than without the deletes.

**Cause:** The index is not stored, and the search for spans to rebuild judges the state at the shard's last tombstone. There the span looks live.

**Fix:** A search that follows many tombstones at once, as after a restart, also judges the samples at earlier commits: one for every 1,024 tombstones
since the last search. Those are the states that it would have seen if the tombstones had arrived slowly. A split now [keeps the index](first-scan-outruns-index.md).
Judging a span at its own last tombstone was rejected on paper: one later retention purge over it would hide it again.

**Test:** `TestFirstHistoricalScanOfARefilledSpanIsCheap` in `internal/lsm`, also with later purges over the span. On real processes the ratios were 1.0
after splits and 0.9 after restarts.

**Cost:** Half a step for each sample and earlier commit. A start indexes spans that only historical scans need.
