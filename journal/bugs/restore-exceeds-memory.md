# A restore downloads 64 change files at once, whatever their size

State: fixed

**Found by:** a model tester of the environment of a node.

**How it showed:** Restoring 12 MiB of rows from 38 change files of 445 MiB in all took a node of 256 MiB to 650 MiB.

**Cause:** `readChanges` limited a batch by the number of files, and read each piece whole before `MaxChangeBytes` applied. That limit was 128 MiB
for each request, whatever `--memory` was. `backup verify` also read each file whole.

**Fix:** `MaxChangeBytes` is a sixteenth of the store's memory, and at most 128 MiB. The reader downloads indexes first, and then batches of pieces
within a quarter of that. It streams a larger piece, which earlier releases wrote, and uses its range deletes only once the checksum has matched.
`backup verify` reads 20 MiB at a time. The same restore now peaks at 140 MiB.

The share is that of one request. A restore gives a node four at once, and each concurrent `--live` restore adds one.

**Test:** `TestConcurrentDownloadsOfChangesStayWithinTheChangeBudget` and `TestCorruptionOfAStreamedPieceFailsTheRestore` in `internal/backup/repository`.

**Cost:** A node with less than about 2 GiB keeps fewer changes than before, so it [reads the change files more often](restore-time-quadratic.md):
at 256 MiB the limit is 12.5 MiB instead of 128. A streamed piece takes one sequential request for each quarter of the limit. No format changes.
