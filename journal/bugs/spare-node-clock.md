# One wrong clock, on a node without replicas, made `--written-before` remove younger rows

State: fixed

**Found by:** a model tester of the replication core, on real processes.

**How it showed:** A sixth node held no replica, and its machine's clock was 9 minutes ahead. `delete-range --written-before 9m` on that machine
removed rows that were 0.3 s old, in about one of six runs. `status` showed the node as up, and its clock offset as 0. With the clock behind, the purge left older rows,
and writes without an ID and changes of seals failed on that node.

**Cause:** A node took its clock reference from the peers of its shards, so one without replicas had none, and used its own clock. The command
took that for the cluster's time.

**Fix:** The directory's answer to each report has its leader's reference. A node without a reference of its own follows that estimate, but issues no
timestamp on it. A first version adopted it as the reference. Two scripted scenarios then lost their node without one, which showed that it also changed how
cutoffs are polled and when a new leader writes. Watching the directory's voters instead was rejected, because a thousand new nodes would all send them heartbeats.

A node that has just started has neither, which a model tester of that first fix showed in 18 of 18 purges. `GetRoutes` says so, and `--written-before`, `export` and `import` ask again.

**Tests:** `TestNodeWithoutReplicasUsesTheClustersTime` in `internal/directory`, and `TestCommandsRefuseTheTimeOfAnUncheckedClock` in `internal/cli`.

**Cost:** Ten bytes in each answer to a report.
