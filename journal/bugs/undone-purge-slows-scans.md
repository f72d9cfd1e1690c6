# After an undo, each lookup of a restored row walks the later tombstones

State: open

**Found by:** a model tester of storage.

**How it showed:** Rows were purged and restored by `purge undo`, and 100,000 overlapping range deletes with older cutoffs followed. Every scan was 12
to 17 times slower, and a count took 15.8 s instead of 30 ms. With 500,000 such rows and 50,000 range deletes, a promotion took 21 to 34 s instead of
0.1 s.

**Cause:** For a loaded row under an earlier cutoff, `Cursor.SeekLater` and `findHidingCommit` walk every later update of the tree's nodes. Scans call
the former. The latter builds the visibility index, where the walk does not count as work, and a leader's apply waits for that pass.

**Fix:** None was tried. Each node could keep the highest cutoff of every suffix of its updates, and a pass should count the search.

**Test:** The expected failure `TestLookupOfARestoredRowIsNotLinearInTheLaterTombstones` in `internal/tombstone`. It counts the updates that both
functions walk.
