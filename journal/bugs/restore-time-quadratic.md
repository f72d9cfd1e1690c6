# A restore's time grows with the square of the changes

State: open

- Group: Slow operations
- Trigger: A shard's changes since its base far exceed 128 MiB, or 6% of `--memory` if that is less
- Effect: A restore's time grows with their square
- Workaround: Take bases more often, and one after a bulk load; restore on nodes with at least 3 GiB

**Found by:** the project's own review; the journal admitted it.

**How it showed:** In the test, ten times the changes make a restore read 100 times the bytes. No large restore was timed.

**Cause:** A part keeps a sixteenth of the store's memory in changes, at most 128 MiB, and [reads all its change files again](../backup-outages.md) for its remaining keys. Parts
follow the base, so after a nearly empty base one node does all the work.

**Fix:** None was tried. It needs an external merge sort, and parts at the bounds of the change runs. The sorted files would have to
outlive one request, and on a serving node they would hold purged rows, so erasure would have to account for them.

**Test:** The expected failure `TestBytesThatARestoreReadsAreLinearInTheChanges` in `internal/backup/repository`.
