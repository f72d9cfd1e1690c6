# A restore's time grows with the square of the changes

State: open

**Found by:** the project's own review; the journal admitted it.

**How it showed:** In the test, ten times the changes make a restore read 100 times the bytes. No large restore was timed.

**Cause:** A part keeps 128 MiB of changes in memory, and [reads all its change files again](../backup-outages.md) for its remaining keys. Parts
follow the base, so after a nearly empty base one node does all the work.

**Fix:** None was tried. It needs an external merge sort, and parts at the bounds of the change runs.

**Test:** The expected failure `TestBytesThatARestoreReadsAreLinearInTheChanges` in `internal/backup/repository`.
