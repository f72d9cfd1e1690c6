# One cut link between a leader and a follower stops erasure

State: open

**Found by:** the project's own review; the manual or the journal admitted it, and a model tester of the clients' record showed it on real
processes.

**How it showed:** With that link cut, a purge was not erased by its deadline, and reads on the follower timed out.

**Cause:** Raft messages are not relayed, and a leader that has a quorum does not hand over.

**What is left:** No fix was attempted. The leader could hand over to a voter that reaches all the others, if the balancer did not move it
back.

**Test:** `TestPurgeIsErasedWithoutTheLinkBetweenALeaderAndAFollower` in `internal/simulation`.
