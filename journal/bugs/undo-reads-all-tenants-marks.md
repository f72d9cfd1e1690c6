# One tenant's marks made another tenant's undo time out

State: fixed

**Found by:** a model tester of the access checks.

**How it showed:** After tens of thousands of undone purges of one tenant, another's `purge undo` marked its purge, exceeded its timeout and loaded nothing.

**Cause:** The mark was written first. The call then read the receipt of every later mark in the cluster, one at a time, to compare their spans.

**Fix:** The search precedes the write. Above 16 later marks it reads the span index of the purge's hull, and then the marks of those purges in batches. The index alone was rejected:
for a wide purge it has every receipt of the retention, while there are usually few marks.

**Test:** `TestUndoNeitherListsNorReadsTheMarksBetweenItsSpans` in `internal/simulation`.

**Cost:** Not measured.
