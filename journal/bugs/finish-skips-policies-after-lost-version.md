# `recover finish` did not compare the shards' policies if the cluster version was lost

State: fixed

**Found by:** a model review of the retention policies, and reproduced in the simulation.

**How it showed:** All logs were lost after an upgrade, and only one shard had a checkpoint with a policy. The successor had cluster version 2, and `FinishRecovery` succeeded, which let that policy remove rows.

**Cause:** The comparison depended on the directory's cluster version, while each shard enforces its policies by its own.

**Fix:** It is skipped only if a node's binary is too old for policies.

**Test:** `TestPoliciesAreComparedAfterARecoveryThatLostTheClusterVersion` in `internal/simulation`.

**Cost:** None beyond the comparison.
