# The first scan reads every loaded row that a purge hides

State: open

**Found by:** the project's own review; the journal admitted it.

**How it showed:** Behind 100,000 loaded rows that one purge hides, a first read takes 20 to 30 ms. The test counts 518 block reads, against fewer
than 10 for ordinary rows.

**Cause:** A table's index records have the highest commit timestamp of a block, but [not its highest origin](../loaded-versions.md). A cutoff between
the two proves nothing about the block.

**Fix:** None was tried. The index records could have the highest origin.

**Test:** The expected failure `TestFirstScanSkipsLoadedRowsThatOnePurgeHides` in `internal/lsm`.
