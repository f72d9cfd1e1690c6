# A purged span with new rows is not indexed after a restart or split

State: open

**Found by:** a model tester of storage.

**How it showed:** The keys behind 100,000 tombstones were written again, and an unrelated purge followed. After each restart or split, the first scan
at a timestamp before the new rows was 60 to 160 times slower than without the deletes.

**Cause:** The index is not stored, and the search for spans to rebuild judges the state at the shard's last tombstone. There the span looks live.

**Fix:** None was tried. The search could judge a span at the commits of its own tombstones.

**Test:** The expected failure `TestFirstHistoricalScanOfARefilledSpanIsCheap` in `internal/lsm`.
