# The bounds of a released hold stay in the files for as long as receipts

State: fixed

**Found by:** a model tester of the fixes for shard bounds.

**How it showed:** A hold covered `beta/direct/alice@example.com/`, and was released. Then `beta/` was purged. The shard bounds merged away, but 61 s after `erased`, with a deadline of 44 s,
every node's tables had the address, in 3 of 3 runs. Splits at the same keys without a hold left nothing. No value remains.

**Cause:** While a hold existed and a shard lagged, the directory wrote partial marks (`purge/erased-except/`) with the lagging spans, [widened to the bounds of holds](known-bound-in-watermarks.md).
They give each other purge its time of erasure and its expiry, so they stay for `--receipt-retention`, 30 days by default.

**Fix:** A partial mark has no key. The directory's leader instead writes the existing `confirmed` row of each purge that is erased under a hold, and a receipt expires with the first
mark after that row. Earlier releases read both rows, so no gate is needed. The marks that 0.11.0 or earlier wrote keep their bounds until they expire.
[A backup of the held span](held-base-keeps-bound.md) keeps them too.

Two designs were rejected by reading. Rewriting the marks at a release loses their timestamps, and races with a purge of the bound. Marks that name the holds instead of their spans
make the other purges' times of erasure later once a hold is released.

**Test:** `TestReleasedHoldKeepsNoPurgedPrefix` in `internal/simulation`, which failed before the fix. `TestReleaseOfAHoldChangesNoErasureTimeOrExpiryOfOtherReceipts` and
`TestConfirmedRowsLeaveWithTheirReceiptsUnderAHold` check the new rows.

**Cost:** Only while a hold delays erasure: one row with a key of 41 bytes for each erased purge, written 100 at a time, and 17 scans for each advance of the watermarks.
A node that first leads the directory reads the receipts since the hold once. A leader of an earlier release does not expire receipts by the new marks, so they can stay longer during an upgrade.
