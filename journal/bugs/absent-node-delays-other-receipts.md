# A stopped node delays the receipts of keys that it never held

State: open

- Group: Erasure and access
- Trigger: A node is down, and a shard has recently merged, lacks a leader or has a purged bound
- Effect: Receipts of keys that the node never held wait for it
- Workaround: Start the node, or declare its disk destroyed

**Found by:** the project's own review; the journal admitted it.

**How it showed:** A node without replicas stops just after two shards of other nodes have merged. A purge in the merged shard is not reported erased
until that node returns.

**Cause:** A shard records [when a merge exposed its rows](../absent-nodes.md), but not to which nodes. Receipts wait likewise for a purged shard
bound, while any shard lacks a leader, and for a node that has just returned. The receipt errs on the safe side.

**Fix:** None was tried. Exposures could name their nodes.

**Test:** The expected failure `TestAbsentNodeDelaysNoReceiptOfAMergedShardThatItNeverHeld` in `internal/simulation`. It covers only the merge.
