# A purge of large, very compressible values passed the size limit

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** A tenant had 100,000 small rows and five values of 4 MB that were mostly zeros, all in tables. 4 of 8 purges of 22.9 MB
passed `--max-size 8MB`, and `usage` reported 13% to 234% of the true size.

**Cause:** The sample chose a block with a probability proportional to its stored length, but the estimate adds decoded bytes. A block of 4 MB
that is stored in less than its neighbors was usually missed, and otherwise counted many times. Two siblings needed no compression: frequent large values
took the whole sample, so that the row count was far off, and adjacent very large values shared one stratum.

**Fix:** In table format 3, each index record has the decoded length of the blocks above 8 KiB under it. Those blocks are sampled by that length, in strata of bounded
size, and the others uniformly in a second pass. A table of an earlier format gets the same sample: the first one that needs a subtree reads its blocks, takes the lengths from their
headers, and keeps them in memory.

**Rejected, on paper:** Scaling the estimate to the table's known total says nothing about a part of the table. Counting an earlier table's unexplained bytes
as covered would refuse small retention purges after an upgrade.

**Tests:** `TestSizeAndUsageCountLargeCompressibleRowsInATable` in `internal/lsm`; `TestSampleEstimatesBytesAndEntriesOfUnevenBlocks` and
`TestEarlierFormatIsMeasuredOnceAndAgainAfterAnError` in `internal/table`.

**Cost:** A table format, and one byte of index for each small block. A sample of mixed rows reads up to twice the blocks, or more if their sizes differ greatly. After each start, the first
estimate of a span of over 16 to 256 blocks reads that part of an earlier format's table. It may time out; the purge is then not applied, and a retry continues from there.
