# Erasure waits while several links are cut and no voter reaches all replicas

State: open

**Found by:** the project's own review of the fix for [one cut link](bug-known-cut-link.md).

**How it showed:** In a simulated cluster of five nodes, three links were cut, so that each node missed a peer but reached a quorum. One node
still held a purged row at the deadline. The purge was erased once the links had healed.

**Cause:** Raft messages are not relayed, so a replica without a link to its leader gets no entries, and here every possible leader misses one.

**What is left:** No fix was attempted, for lack of time. It needs a relay of Raft messages.

**Test:** `TestPurgeIsErasedAlthoughNoVoterReachesAllReplicas` in `internal/simulation`.
