# Three nodes with an upload fault that the probe misses delay the backup by over 30 s

State: open

**Found by:** a model developer's calculation for [probe-hides-failed-uploads](probe-hides-failed-uploads.md). It is shown in the simulation, and was not run on real processes.

**How it showed:** The repository refused the change files of the first nodes that led a shard, and accepted their probes. All other calls took under 1 ms of simulated time.
The table has the shard's highest lag in eight runs each, multiplied by 20, by which the simulation divides the intervals. A loss of the cluster at that moment loses those writes.

| Affected nodes of five | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Lag | 17 s | 25 s | 34 s | 49 s |

**Cause:** A node learns of such a fault only from its own change files, which it writes only while it leads. So the leadership can pass through each affected node, and each takes a round to notice.
The fix of [handover-chain-exceeds-loss-bound](handover-chain-exceeds-loss-bound.md) finds the affected nodes together only if their probes fail.

**Fix:** None has been tried. While a peer is restricted, a node could probe with the name pattern and size of the file that the peer failed to write.

**Test:** `TestUploadFaultOfThreeNodesThatTheProbeMissesKeepsTheLossBound` in `internal/simulation`, which is expected to fail. Its control has one affected node.
