# A table whose rows are all point-deleted is not reclaimed in a large shard

State: open

**Found by:** a model tester of storage.

**How it showed:** Point deletes removed every row of a table of 6 MB, in a shard of 320 MB. The table was unchanged after 100 s. After a range delete
of the same rows, it left within 36 s.

**Cause:** `selectReclamation` rates a single table only by what range tombstones hide. Shadowed bytes count as a share of all the shard's old tables.

**Fix:** None was tried. Such a table could be merged with the newer ones that shadow it.

**Test:** The expected failure `TestTableWhoseRowsAreAllDeletedIsReclaimedInALargeShard` in `internal/lsm`.
