# The copy of a damaged log left no room to catch up

State: fixed

A model tester of the log's repair stopped one node of five with 153 MiB free and a log of 87 MiB, wrote 76 MiB to its shard, and flipped one bit in its last segment.
The node started, filled its disk, and stayed at `data lost; not yet verified; disk full`. Its shards refused puts. `c2d327b` repaired it in 1 s.

**Cause.** Since [the fix for absent files](absent-file-erases-log.md), a start copies a damaged log and keeps the old segments. They went only when every replica had caught up,
or when a leader's snapshot did not fit. A follower that catches up from the leader's log met neither condition.

**Fix.** Below the disk's reserve, the kept files also go once each replica of the node has caught up, or follows a live leader after an admission. A leader admits a replica after it has
committed an entry without it, or has won a recovery election that counted its vote. So it has every committed entry that no operator has given up.
Knowing a leader is not enough: a deposed one may lack committed entries.

**Tests.** `TestCorruptLogIsRepairedWithoutSpaceForACopyAndTheBacklog` failed before. `TestSetAsideSegmentsStayOnAFullDiskWithoutAQuorum` fails if a full disk alone removes the files.
Five processes now repair the node in 3 s, in 2 of 2 runs.

**Cost.** On a disk below its reserve, the kept files can go before the node has its own copy of every entry, as they already did for a snapshot.
They still stay while any shard of the node has no leader. [A later fix](one-bit-refuses-start.md) removed the copy itself.
