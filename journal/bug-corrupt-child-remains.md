# A corrupt child of a given-up split is never removed

State: open

**Found by:** a model tester of the epochs. At `128b67c`, the same case fails earlier.

**How it showed:** `recover` gave up a split, and a missing node returned with a flipped bit in a table of the split's child. The node stayed
"catching up", also after a restart, and the parent stayed under-replicated. The node kept a purged row, and `purge wait` timed out at twice
the deadline. No receipt was wrongly reported as erased.

**Cause:** `removeGivenUpShards` and `OnGivenUp` skip a shard without a running replica, and no peer can repair the child. It keeps its span,
so, by reading, every snapshot of the parent is refused as overlapping.

**What is left:** No fix was attempted, for lack of time. `localShard` could keep a stopped replica's descriptor, for `HasGivenUp` in both
functions and in the reporter's loop over corrupt shards. By reading, a child that waits for a snapshot after `errGivenUp` has the same gap.

**Test:** `TestCorruptChildOfAGivenUpSplitIsRemoved` in `internal/store`.
