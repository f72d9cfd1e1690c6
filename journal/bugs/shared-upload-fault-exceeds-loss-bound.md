# Three nodes with an upload fault that the probe misses delayed the backup by over 30 s

State: fixed

**Found by:** a model developer's calculation for [probe-hides-failed-uploads](probe-hides-failed-uploads.md).

**How it showed:** The repository refused the change files of the first nodes that led a shard, and accepted their probes. With one to four such nodes of five, the shard's lag reached 17, 25, 34 and 49 s.
Those are simulated times multiplied by 20, by which the simulation divides the intervals. On five processes, four of which got no timely response to their change files, a restore lacked all writes of the 42 s that the fault had lasted.

**Cause:** A node learns of such a fault only from its own change files, which it wrote only while it led. So the leadership could pass through each affected node, and each took a round to notice.

**Fix:** While the node of one of a shard's replicas cannot write, each verified follower writes the spans that have missed two rounds, unless they need a catch-up. One working replica then keeps the bound,
whoever leads, and the affected followers notice their faults together. A directory's leader that keeps that role has no restriction in its heartbeats, so it sends its report to all nodes.
A failed file is also [repeated sooner](late-retry-exceeds-loss-bound.md). That alone sufficed for four nodes that answer at once, but not for slow ones. The five processes now lose 3 and 4 s.

A probe with the name pattern and size of the failed file was not built: it would miss the next property on which a fault depends.

**Test:** `TestUploadFaultOfThreeNodesThatTheProbeMissesKeepsTheLossBound`, its variant with four nodes, and `TestFollowerCoversAShardWhileItsLeadersFailInTurn` in `internal/simulation`.

**Cost:** While such a fault lasts, each follower may write the same changes of a late span. Nothing changes without a fault, or in an outage of the whole repository.
