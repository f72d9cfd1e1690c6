# A node that catches up across a merge and later splits exits

State: fixed

**Found by:** a model tester of replication.

**How it showed:** A node started from a disk that preceded a merge and a pre-split into 1,500 shards. It exited with "cannot create shard: the ID is zero or in use".

**Cause:** A parent that lags behind a merge overlaps its newer children. The check of a snapshot examined only the one replica before its span, so one child hid the
parent, and the snapshot of another was accepted. The parent had by then listed the children that its split omits.

**Fix:** The check examines every replica. The removal of replaced shards, which runs for each descriptor, searches only those that start in the span. The lookup of a key
still examines one replica: a key after a newer child no longer belongs to the lagging parent.

**Test:** `TestOverlapsIncludeALaggingParentBehindItsChildren` in `internal/store`.

**Cost:** One comparison for each replica of the node in the check of a snapshot; not measured.
