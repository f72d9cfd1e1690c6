# A founder without `--join` bypassed the guard for short lists

State: fixed

- **Found by** a model tester of the public interfaces.
- **Symptom.** The only founder restarted without `--join` and admitted four nodes. When its disk was lost, it created a second cluster.
- **Cause.** The guard looked only at the flag of the running process. It existed because [a node could create a cluster by itself](known-second-cluster.md).
- **Fix.** With `tidemark init` the guard is needless, and it is deleted. That also ends its other bug: a running node exited when the cluster
  outgrew its list of one or two addresses.
- **Test.** `TestEmptiedFounderWaitsForItsCluster` grows a cluster whose list has one address, and empties that node.
- **Cost.** None beyond that of `init`.
