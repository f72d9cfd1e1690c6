# A loss of the logs after a merge also loses the source's old rows

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** A sole node merged two shards whose rows were all in tables. It lost its log 20 s later. After `recover`, the right shard's rows were gone,
and its keys accepted no request.

**Cause:** Each node erased the source as soon as it learned of the merge, while the copy was only in the target's log. No checkpoint followed.

**Fix:** `FINISH` requests a checkpoint, and a node keeps the source's files until one exists. A node whose own replica of the target has applied `FINISH` stops
the source, and waits for that replica. Any other node asks the target's voters, and waits for a quorum, which each recovery includes one of. Its source
keeps running meanwhile: a stopped one would pin the node's log for as long as the target is unavailable. A snapshot with the source's keys ends the wait, because
the quorum may need this node. The erasure of a purged bound waits for such replicas.

The checkpoint alone would only narrow the window. A node with a full disk also accepts a quorum's checkpoints, because its own may need the source's space.
At first it did not wait at all, which lost the rows if all disks filled. A voter of release 0.9.0 or earlier counts as having the checkpoint; such a node does not keep its source either.

**Test:** `TestRowsOfAMergedSourceSurviveTheLossOfAllLogs` in `internal/simulation`, with the shards on the same and on different nodes, and
`TestRowsOfAMergedSourceSurviveTheLossOfAllLogsOnFullDisks`.

**Cost:** One checkpoint for each merge, during which the nodes hold both copies, even if all disks are full; not measured.
