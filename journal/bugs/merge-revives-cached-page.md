# After a split and a merge, a scan returns purged rows from the page cache

State: fixed

**Found by:** a model tester of replication.

**How it showed:** A channel's page was cached, and the channel was split off and purged. After the purge had left the history, the shards merged.
The same scan then returned the purged rows, and each repetition renewed the page.

**Cause:** A cached page is advanced by the changes above its timestamp, which is refused only below the tree's GC threshold. The copy of a merge
omits the deletions below the source's threshold. `FINISH` raises the threshold in the shard's state, but the tree's rises with its next checkpoint.
`HasChanges`, which validates strict reads, had the same gap.

**Fix:** Both use the higher of the two thresholds, as every read does. Dropping the cached pages at `FINISH` was rejected, because it leaves `HasChanges`.
The other state that outlasts a change of span was read for the same mistake:

| State | After a merge |
|---|---|
| Visibility regions | A change of span discards them, and a copied version or tombstone limits them as any late one does. |
| Recent changes of a feed, and version listings | They check the state's threshold. |
| The check of a load | It checks the state's threshold. |
| The search of a retention policy | A new merge generation repeats it. |
| The time through which a load knows the receipts to be published | It is kept for the target, and then also covers the source's keys. That is wrong only for a purge that is stamped below it by a slow clock, and whose home shard then publishes nothing for a whole history. This was not reproduced or changed. |
| The position of the copy | It was [not valid](merge-loses-restored-row.md). |
| A node's list of shards | It was [not valid](snapshot-races-lagging-split.md). |

**Test:** `TestMergedShardDetectsDeletionsThatTheCopyOmits` in `internal/shard`. The simulation compares each hit of the cache with a scan.

**Cost:** A page that was idle for the whole history is read again; not measured.
