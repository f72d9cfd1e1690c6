# A voter that reaches no other voter of a shard uses no relay

State: fixed

**Found by:** a model tester of the siblings of earlier bugs.

**How it showed:** A node led one shard and followed the next, whose other voters it could not reach. Every write across both was aborted for the 91 s
of the test, while `status` reported the cluster as available.

**Cause:** `Router.IsCutOffFrom` needs a failed request to every voter. The node is a voter itself and never fails, so the coordinator picks no relay
outside the shard.

**Fix:** A node with a replica counts as cut off if the other voters are down. A first version also counted their failed requests, which can date from the
node's start: a healthy voter then took itself for cut off, and that changed the course of a test of read order.

**Test:** `TestVoterThatIsCutOffFromTheOtherVotersUsesARelay` in `internal/simulation`.

**Cost:** None.
