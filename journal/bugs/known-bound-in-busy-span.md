# A purged key stays a bound if the span gets a newer row

State: fixed

**Found by:** a model tester of deletions.

**How it showed:** After a purge of `beta/` and a put of `beta/general/2`, the receipt said `erased`, and a shard still began at a purged address.

**Cause:** The leader dropped the mark if any row lay in the purged span.

**Fix:** By [one rule](../purged-bounds.md#which-bounds-go), only a row with the bound as a prefix keeps it. Otherwise the shard splits at a prefix of its first row,
and the empty part merges.

**Test:** `TestDeletedBoundLeavesEveryFile/newer_row_in_the_span` in `internal/simulation`.

**Cost:** One split and one merge for each such bound. Not measured.
