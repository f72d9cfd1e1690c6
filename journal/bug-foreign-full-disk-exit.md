# A node exits if another program fills its disk

State: open

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** With no byte free, a follower's log had to grow, and the node stopped with ENOSPC.

**Cause:** The log's reserve is kept only from the node's own tables, and a failed write to the log is fatal.

**What is left:** No fix was attempted. The same admission named a read error in a compaction as a second cause of exits. That one is
refuted: the node keeps running and rebuilds the replica.

**Test:** `TestNodeOutlastsADiskThatAnotherProgramHasFilled` in `internal/store`, and TestReadErrorInACompactionStopsNoNode beside it for
the refuted part.
