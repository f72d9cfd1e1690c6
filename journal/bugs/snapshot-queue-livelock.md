# Snapshots of large values overflow the send queue, and restart for ever

State: fixed

**Found by:** a model tester of replication.

**How it showed:** Over a link of 25 MiB/s, a returning node received 2 GiB of snapshots with values of 3 MB in 90 s, and installed none.

**Cause:** The window counted chunks, and a chunk held at least one whole row. Eight transfers exceeded the queue of 16 MiB, and one refused
chunk ended its transfer.

**Fix:** A message carries at most 256 KiB, and the receiver joins the parts of a larger chunk. A message that the queue refuses is sent
again. A transfer whose replies take a second or more keeps one message in flight instead of four, so eight transfers need about 200 KiB/s.
A node with less than about 512 MiB sends fewer snapshots at once, down to two, because each holds copies of its largest row.

**Test:** `TestSnapshotsOfLargeValuesAreSentOnce` and `TestNodeWithLittleMemorySendsTwoSnapshotsAtOnce` in `internal/store`.

**Cost:** A new field in the peer protocol, one more round trip for each snapshot, and one more copy of large chunks; not measured.
