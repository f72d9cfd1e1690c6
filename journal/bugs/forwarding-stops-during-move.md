# The Go client stopped forwarding through its endpoint while a shard had a learner

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** A command could reach only one node, which was no voter of the shard. For the whole of a move, `put` failed with "no replica of shard 2 is reachable".

**Cause:** A client does not forward while a replica is up, so that slow replicas get no more load. That check counted learners, although calls go only to voters.
The learner's connection was never used, and so never counted as down.

**Fix:** The check counts only voters.

**Test:** `TestCallIsForwardedWhileOnlyALearnerIsUp`. In the reproduction on seven processes, the put succeeds during the move.

**Cost:** None.
