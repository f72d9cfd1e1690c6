# A node exits if another program fills its disk

State: fixed

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** With no byte free, a follower's log had to grow, and the node stopped with ENOSPC. The same admission named a read error
in a compaction as a second cause of exits. That one is refuted: the node keeps running and rebuilds the replica.

**Cause:** The log's reserve is kept only from the node's own tables, and every failed write to the log was fatal.

**Fix:** The log repeats a write that found the disk full every 100 ms. Meanwhile it acknowledges nothing, and the node hands over its
leaderships as for a stalled disk. A failed sync still stops the node, even with ENOSPC, because the kernel may have dropped the pages. A
node still [needs a little free space to start](start-needs-free-space.md).
The removal of a replica, which writes to the manifest, waits for space too.

**Test:** `TestLogWaitsForDiskSpace`, `TestRemovalWaitsForDiskSpace`,
`TestNodeOutlastsADiskThatAnotherProgramHasFilled` and `TestReadErrorInACompactionStopsNoNode` in
`internal/store`.

**Cost:** The node stays live, so its shards refuse puts until it has space or is stopped.
