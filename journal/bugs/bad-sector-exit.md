# A bad sector under a read, a snapshot or a precondition stops the node

State: partly fixed

- Group: Outages and crashes
- Trigger: A bad sector is under a precondition's row, the log, the manifest or a table's index
- Effect: The node stops, possibly at every start
- Workaround: Replace the disk

**Found by:** a model review of the read errors beside that of a compaction, which was refuted.

**How it showed:** In a simulated cluster, a leader stopped with EIO when a get, a snapshot or a precondition read an unreadable table
block.

**Cause:** Only background reads left the decision to the scrub. Every other I/O error was fatal.

**Fix:** A failed get, scan or snapshot read is reported to the scrub too, which rebuilds the replica if the error lasts for five minutes.
The leader hands over meanwhile. **Still open:** a precondition is read while its entry is applied, which cannot be resumed. The node stops,
and again at each start, until the disk is replaced or the table's file is removed, which makes it rebuild the replica. Taking the first EIO
for corruption is unsafe, because all replicas apply the same entry, and an outage of shared storage would discard them together. Reopening
the replica for five attempts would pin the node's log for five minutes. An unreadable log segment, manifest or table index stops the node
likewise.

**Test:** `TestGetOfABadSectorIsServedByAnotherLeader` and `TestSnapshotOfABadSectorIsSentByAnotherLeader` in `internal/store`;
`TestPreconditionOnABadSectorStopsNoNode` and `TestNodeStartsWithAnUnreadableFile` are expected to fail.

**Cost:** None known.
