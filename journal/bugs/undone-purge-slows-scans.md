# After an undo, each lookup of a restored row walks the later tombstones

State: fixed

**Found by:** a model tester of storage.

**How it showed:** Rows were purged and restored by `purge undo`, and 100,000 overlapping range deletes with older cutoffs followed. Every scan was 12
to 17 times slower, and a count took 15.8 s instead of 30 ms. With 500,000 such rows and 50,000 range deletes, a promotion took 21 to 34 s instead of
0.1 s.

**Cause:** For a loaded row under an earlier cutoff, `Cursor.SeekLater` and `findHidingCommit` walk every later update of the tree's nodes. Scans call
the former. The latter builds the visibility index, where the walk does not count as work, and a leader's apply waits for that pass.

**Fix:** A node keeps the highest cutoffs of aligned runs of 64, 512, 4,096 and more updates, so both searches are logarithmic. Maxima of suffixes
would not serve a read that precedes the last tombstone. `IsCoveredAfter` had a linear walk of its own, and now uses the same search.
With that alone a count of the restored rows still took 5 to 9 times as long, so a scan first bounds the later cutoffs of 64 leaves at once.

**Test:** `TestLookupOfARestoredRowIsNotLinearInTheLaterTombstones` in `internal/tombstone` counts steps behind 5,000 and 50,000 tombstones.
`TestSearchesOfLaterTombstonesMatchALinearSearch` compares the results. On real processes, scans took at most 1.1 times as long as without the
range deletes, a count 1.8 times and a multi-get 2.3 times. The promotion took 0.8 s.

**Cost:** About 9 bytes for each update, in the nodes that have 64 or more.
