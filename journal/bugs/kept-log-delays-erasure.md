# The rebuild of a corrupt replica kept purged rows of other shards past the erasure deadline

State: partly fixed

- Group: Erasure and access
- Trigger: A snapshot, as for a corrupt replica, outlasts `--erasure-deadline`, or a shard has no leader because three nodes lack its manifest
- Effect: Receipts of other shards wait for the snapshot. Their purged rows also stay in the logs of those nodes, if the shard has a large log or no leader
- Workaround: Raise `--snapshot-rate` or the deadline; put the files back, or recover the shard

**Found by:** a model tester of the fix for [corruption that a restart forgot](restart-forgets-corruption.md).

**How it showed:** With a deadline of 20 s, one replica's rebuild took about 50 s. A purged row of a healthy shard stayed in log segments of the corrupt node and of the snapshot's sender.

**Cause:** A node's shards share its log, whose segments retire in order. A corrupt replica's kept log was copied forward only when the log was too large, which was new with that fix.
The sender kept its segments for the receiver even when erasure was due, as it always had.

**Fix:** Both logs are copied forward when erasure is due, like that of [a shard without a quorum](prepared-write-delays-erasure.md). The sender first drops the entries that its snapshots cover.
The kept log is copied whole, because the tables that cover its prefix are corrupt. Two simpler fixes were rejected without being built. Truncating the kept log can drop the last copy of a write.
If the sender gave up its entries, a snapshot that outlasts the deadline would be repeated for ever.

**Open:** Until the snapshot ends:

- The copied entries keep their own values. The log has one watermark for all keys, so [receipts wait](unrelated-failure-delays-erasure.md) if one of those is older than the purge.
- A log with more than 64 MiB, or more than the write buffers' budget, is not copied for erasure, because the loop would read it into memory. Nor is one that continues no checkpoint,
  or that of a node with kept files. Those still pin the rows of other shards.

**Tests:** `TestSlowRebuildKeepsNoPurgedRowOfAnotherShard` and `TestKeptLogsThatAreRewrittenForErasureKeepTheLastCopiesOfAWrite` in `internal/store` failed without the fix. The first one's check of the watermark is expected to fail.
On five processes, the tester's script found the value on two nodes before and on none after, in one run each. The receipt stayed overdue in both.

**Cost:** During such a rebuild, both nodes copy those entries, and release the rest of their log, once per eighth of the time from the history to the deadline. That was not measured.

**Also left:** Nodes with kept files do not rewrite their logs while a shard has no leader. On real processes, a healthy shard's purged value was still there after 135 s, against a deadline of 45 s. That case has no test.
