# The first scan reads every loaded row that a purge hides

State: fixed

**Found by:** the project's own review; the journal admitted it.

**How it showed:** Behind 100,000 loaded rows that one purge hides, a first read takes 20 to 30 ms. The test counts 518 block reads, against fewer
than 10 for ordinary rows.

**Cause:** A table's index records have the highest commit timestamp of a block, but [not its highest origin](../loaded-versions.md). A cutoff between
the two proves nothing about the block.

**Fix:** An index record has the highest origin under it, if that is below its highest timestamp. So do the nodes of a write buffer's index.
A cursor skips a subtree if one tombstone covers that origin and commits above that timestamp.
Indexing such spans in the background was rejected on paper: every replica would read the hidden rows, and a first scan could precede it.

**Test:** `TestFirstScanSkipsLoadedRowsThatOnePurgeHides` in `internal/lsm` counts pages and blocks behind 10,000 and 100,000 rows.
`TestScansThatSkipLoadedBlocksMatchReferenceMap` compares the rows.

**Cost:** A new [encoding of index blocks](../../docs/internals/formats/storage.md), behind the gate `IndexedOrigins`: one varint for each block of loaded rows, and 8 bytes for each node of a buffer.
Tables without loaded rows are unchanged. A table that was written before cluster version 5 gains the origins when it is next rewritten.
