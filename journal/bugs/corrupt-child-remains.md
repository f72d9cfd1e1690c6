# A corrupt child of a given-up split was never removed

State: fixed

**Found by:** a model tester of the epochs. At `128b67c`, the same case fails earlier.

**How it showed:** `recover` gave up a split, and a missing node returned with a flipped bit in a table of the split's child. The node stayed
"catching up", also after a restart, and the parent stayed under-replicated. The node kept a purged row, and `purge wait` timed out at twice
the deadline. No receipt was wrongly reported as erased. A child that had stopped to await a snapshot after a recovery remained in the same way.

**Cause:** A stopped replica had no descriptor, so `removeGivenUpShards`, `OnGivenUp` and the reporter skipped it, and no peer could repair it. It kept its span,
so every snapshot of the parent was refused as overlapping.

**Fix:** A stopped replica keeps its last descriptor, or that of its checkpoint after a restart, and all three use it. So do the checks of a removal: a
descriptor or a message of a given-up history no longer erases a corrupt replica of the recovered one.

**Tests:** `TestCorruptChildOfAGivenUpSplitIsRemoved` and `TestGivenUpChildThatAwaitsASnapshotIsRemoved` in `internal/store`.

**Cost:** The report of a corrupt child has no period.
