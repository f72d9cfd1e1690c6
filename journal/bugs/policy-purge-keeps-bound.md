# A bound stays after a retention policy has removed its rows

State: fixed

**Found by:** a model tester of deletions.

**How it showed:** A shard split by size inside a channel, which a policy then emptied. The receipts said `erased`, but `shard list` kept the channel's key for good.

**Cause:** Only a cross-shard purge marked a bound, and a policy clips its purges to one shard.

**Fix:** Every deletion of a key with the bound as a prefix marks it, by [one rule](../purged-bounds.md#which-bounds-go). The policy's receipts [still have the
key](known-bound-in-policy-receipt.md).

**Test:** `TestBoundOfARowThatAPolicyRemovedIsMergedAway` in `internal/simulation`.

**Cost:** Under a policy, a bound moves at most once in each history. Not measured.
