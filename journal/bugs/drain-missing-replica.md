# Readiness and drains counted a missing replica as healthy

State: fixed

**Found by:** a model tester of the operator's interfaces.

**How it showed:** A node that had missed a split was ready before it had the new shard. A drain of its peer was accepted, and the restart
stopped that shard.

**Cause:** Readiness, the summaries for a drain and the metrics listed only the replicas that a node has.

**Fix:** A drain asks its peers which replicas they have verified. Readiness and the metrics compare the recorded descriptors with the
running replicas. A replica that the node knows to be removed does not count, so a move does not make it unready. Until its first exchange
with the directory, a node is also unready if it has a split's parent without the child.

**Test:** `TestNodeThatLacksAReplicaIsNotReadyAndNoDrainCountsIt`, `TestMetricsCountTheReplicasThatANodeHasLost`.

**Cost:** A node that lags at a split is unready until it has applied it. Each check of readiness visits every descriptor; not measured.
