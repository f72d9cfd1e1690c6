# A restart cancelled the rebuild of a corrupt replica, and corrupt replicas discarded the last copies of a write

State: fixed

**Found by:** a model tester of the storage engine.

**How it showed:** Three nodes in turn reported a flipped bit and were restarted before their snapshots ended. Each used its table again, and
`status` was healthy. With the other two nodes down a put was acknowledged, and `verify` found the three tables again. After `recover` the put was gone.

**Cause:** There were three.

- The corruption was known only in memory. A start reads no data block, so it opened the checkpoint, and the catch-up cleared the recorded loss.
- A replica that found corruption while it ran discarded its intact log at once, unless it was the only voter.
- Found while fixing those: a [kept log](absent-file-erases-log.md) gave way to the snapshot of any peer that believed that it led. A deposed leader lacks later writes.

**Fix:** `data-loss` lists the replica's tables as suspect. A start reads every block of each shard that has one of them, and there an I/O error
counts as corruption. The shard waits for its snapshot unless the read succeeds. The list names tables, so it covers the parts of a split, and a
rebuild needs no second write to end it. A mark without the read would have left a shard dead after an outage of all its disks, or after a table was put back.

The log stays as it does after damage that a start finds. A snapshot carries its sender's term, and counts as a leader's only if the kept log has no
later term of that epoch. An earlier attempt to keep the log had failed, because with an old manifest the log was an orphan, which marked the whole node as lost.
The shard is now listed as a recorded orphan at the detection.

**Tests:** `TestRestartDoesNotCancelTheRebuildOfACorruptReplica`, `TestThreeReplicasThatFindCorruptionKeepTheLastCopiesOfAWrite` and
`TestSnapshotOfADeposedLeaderDoesNotReplaceAKeptLog` in `internal/store` failed without the fix. `TestRestartUsesTablesThatAreReadableAgain` covers the return of a disk.
On five processes, the tester's script now keeps none of the three tables. With three corrupt tables and no restart, the put was lost before and is now kept, in one run each.

**Limits:** A crash between the detection and the write of `data-loss`, or damage to that file, leaves the corruption to be found again. The only voter of
a shard lists no table, so that a restart still offers its readable rows.

**Cost:** A start reads each suspect shard up to its first error; that time was not measured. If every replica of a shard is corrupt, a restart no longer
serves its readable rows. The kept log can [delay erasure](kept-log-delays-erasure.md) until the snapshot arrives. If the intact peers are behind the start of three kept logs, `recover` needs `accept-data-loss` first.
`data-loss` and the snapshot's first chunk each have a new field.
