# The receipts of a retention policy keep the key of a removed row

State: open

- Group: Erasure and access
- Trigger: A retention policy removes the rows from which a shard's bound was taken
- Effect: The policy's receipts keep that key prefix until they expire
- Workaround: Keep personal data out of keys, or shorten the retention of receipts.

**Found by:** a model tester of deletions.

**How it showed:** A shard began at a row that a policy removed. `purge list` printed the key as a bound of the spans of two erased receipts.

**Cause:** A policy purges shard by shard, and the receipt stores the clipped span.

**Fix:** None yet; these were rejected by reading. The policy's whole region in a receipt claims purges that other shards have not made, so loads and restores would
omit live rows. One purge of the whole region needs all its shards to be available. A later purge that covers both sides could replace the receipts, but their rows
and the ledger's copies would need an erasure of their own before `erased`. It is also refused once the policy has changed. Joining two receipts without a purge needs one cutoff:
the higher claims rows that one side has not removed, and the lower lets an import return removed rows.

**Test:** `TestBoundOfARowThatAPolicyRemovedIsMergedAway` in `internal/simulation`, whose last assertion is expected to fail.

**Cost:** None.
