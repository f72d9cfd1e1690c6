# One shard's snapshot removed the kept files of all shards

State: fixed

**Found by:** a model review of the kept files, as an untried lead.

**How it showed:** In a simulated cluster, a node with a lost manifest and a full disk reached the leader of one shard, and no replica of another. The first leader's snapshot
did not fit, and the node removed the old tables of both shards without a message. They may have been the last copy.

**Cause:** A leader shows only that its own shard does without the [kept files](absent-file-erases-log.md), which belong to the whole node.

**Fix:** They make room for a snapshot only if every shard of the node has caught up, has been admitted by a leader, or has been offered a leader's snapshot. Each removal is logged.

**Test:** `TestKeptFilesStayForAnotherShardWhenASnapshotDoesNotFit` in `internal/store` failed without the fix. It was not run on real processes.

**Cost:** On a full disk, a node with kept files rebuilds no replica that lacks room while one of its shards has no leader, or is unknown to it.
