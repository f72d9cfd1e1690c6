# A table whose rows are all point-deleted is not reclaimed in a large shard

State: fixed

**Found by:** a model tester of storage.

**How it showed:** Point deletes removed every row of a table of 6 MB, in a shard of 320 MB. The table was unchanged after 100 s. After a range delete
of the same rows, it left within 36 s.

**Cause:** `selectReclamation` rates a single table only by what range tombstones hide. Shadowed bytes count as a share of all the shard's old tables.

**Fix:** A table whose garbage reaches the fraction with its shadowed puts is merged with the tables that may shadow its samples. Its point deletes do not
count, because they stay while an older table does, and it would be rewritten forever. Two siblings delayed the earlier steps: the GC threshold did not advance
early for garbage below 2% of the shard, and the search for shadows omitted a write buffer that grows quickly. It now advances when one table would become
half garbage, and the search includes a buffer that has new point deletes.

**Test:** `TestTableWhoseRowsAreAllDeletedIsReclaimedInALargeShard`, with overwrites too, and `TestFirstSearchFindsThePointDeletesOfABusyWriteBuffer` in
`internal/lsm`. On real processes the table left after 41 s.

**Cost:** The merge also rewrites the shadowing tables. In a shard with point deletes, a background task hashes each buffered key once.
