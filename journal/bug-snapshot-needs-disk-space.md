# A replica cannot be moved or rebuilt from a leader whose disk is completely full

State: open

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** A move off full disks had not ended after a minute, and ended once space was freed. The journal also reports followers
that receive snapshots for ever, on a nearly full disk or if they are slower than the load; that part was not repeated.

**Cause:** A snapshot is read from a checkpoint, which the leader cannot write.

**What is left:** No fix was attempted.

**Test:** `TestReplicaMovesOffFullDisks` in `internal/store`.
