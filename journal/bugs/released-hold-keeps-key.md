# The bounds of a released hold stay in the files for as long as receipts

State: open

**Found by:** a model tester of the fixes for shard bounds.

**How it showed:** A hold covered `beta/direct/alice@example.com/`, and was released. Then `beta/` was purged. The shard bounds merged away, but 61 s after `erased`, with a deadline of 44 s,
every node's tables had the address, in 3 of 3 runs. Splits at the same keys without a hold left nothing. No value remains.

**Cause:** While a hold exists and a shard lags, the directory writes partial marks (`purge/erased-except/`), whose spans `widenToHoldBounds` extends to the bounds of holds.
Nothing rewrites a mark after the release. By reading, it stays for `--receipt-retention`, 30 days by default. [known-bound-in-watermarks](known-bound-in-watermarks.md) introduced the widening.

**Fix:** None has been tried. A release could widen the stored marks to the bounds of the remaining holds, but a purge of the bound would then have to wait until the replaced marks are erased.

**Test:** `TestReleasedHoldKeepsNoPurgedPrefix` in `internal/simulation`, which is expected to fail. Its control has a shard bound at the prefix, and no hold.
