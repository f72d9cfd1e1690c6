# Feeds and backups after outages

[120 machines](fleet-of-0.8.0.md) showed each of these once. The causes come from reading the code, and the changes were tested in virtual time, not on that fleet.

| Observation | Cause | Change |
|---|---|---|
| A feed stalled for a zone's whole outage | A node that was cut off kept its consumers with heartbeats. | A node that reaches a minority of its peers ends and refuses feeds. |
| A feed stalled for 7 s after a machine's loss | The client waited 6 s for each silent node, and chose the next at random. | Heartbeats come every second. The Go client waits 2 s, and prefers responsive nodes. |
| Spans had no change file for 70 s after a power loss | Each node read the ledger and the index of every change file since the checkpoint: by calculation up to 2.3 million requests. | Nodes continue from the coverage in their copy of the backup's status. They read the repository only if that precedes the history, or spans have been stale for a minute. |
| `backup list` took 46 s then | It read the same files, up to 19,000, beside those requests. | A checkpoint is also due after about 1,000 change files. This has no test of its own. |
| The last 1% of a restore took half of its time | The percentage counted only bases, 8.7 of 17 GiB, and stopped at 99. | Progress is in bytes. |

A few large spans were the first guess for the last row, and the figures do not need them. Ending a feed whenever it stalls was not built:
one unavailable shard would make its consumer repeat the other shards' events without end.

## Open, by reading

- A restore divides its work and its shards by bases alone. If the base was taken of a nearly empty cluster, one node restores all later changes.
- A part keeps up to 128 MiB of changes in memory, and reads all its change files again for its remaining keys. Beyond that size, the time grows with the square of the changes.
  This is unmeasured. Parts at the bounds of the change runs, and an external merge sort, would remove both limits.
- `backup verify` detects a missing change file if a later one of its stream exists, or a segment has counted it. It cannot detect the loss of a stream's last files before
  that count, normally those of the last 20 s, or of a whole outage of the directory: the repository then equals one in which they were never written.
  A segment that expires files also resets the count, until the next one.
- The ledger's writer is the directory's leader, so an outage of the directory stops the whole ledger.
