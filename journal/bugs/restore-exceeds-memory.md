# A restore downloads 64 change files at once, whatever their size

State: open

**Found by:** a model tester of the environment of a node.

**How it showed:** Restoring 12 MiB of rows from 38 change files of 445 MiB in all took a node of 256 MiB to 650 MiB.

**Cause:** `readChanges` limits a batch by `changeBatchLength`, and reads each piece whole before `MaxChangeBytes` applies.

**Fix:** None was tried. It could read the indexes first, and limit a batch by the size of its pieces.

**Test:** The expected failure `TestConcurrentDownloadsOfChangesStayWithinTheChangeBudget` in `internal/backup/repository`.
