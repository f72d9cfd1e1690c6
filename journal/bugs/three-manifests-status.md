# Status asked for nodes that were running instead of naming their loss

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** After three of five nodes lost their manifests, every data shard had "no quorum: 2 of 5 voters answer".

**Cause:** A loss was reported by each replica, and those nodes create their data replicas only once the directory serves.

**Fix:** A node lists the shards that it lacks after a recorded loss, and the summary names it for them. The data shards still need a second
`recover`, after the directory's; the runbook says so.

**Test:** `TestVotersThatHaveLostTheirReplicaAreNamed`, `TestMetricsCountTheReplicasThatANodeHasLost`.

**Cost:** One field in the node's status.
