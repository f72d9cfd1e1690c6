# Declaring a disk destroyed ended the alert for its missing replicas

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** In a cluster of five, `node declare-destroyed` took `tidemark_under_replicated_shards` from 2 to 0, although no node had replaced the lost one.
It stayed 0 after a second loss, when `status` tolerated no further failure.

**Cause:** The metric expected as many voters as the cluster had members, up to five. A destroyed node is no member, but stays a voter.

**Fix:** It also expects every voter of the shard's descriptor.

**Test:** `TestMetricsCountADestroyedVoterAsMissing` in `internal/server`.

**Cost:** None.
