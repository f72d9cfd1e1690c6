# After a recovery, nodes refuse counters, timestamp keys and feeds as invalid

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** While a successor's directory had not served, these calls failed with "finalize the upgrade", which no client retries.

**Cause:** A node without the cluster's record took version 1 for the cluster's.

**Fix:** Such a node takes the highest version that one of its shards has logged, which a finalization precedes. `CheckGate` is the one test for
callers, and refuses for good only once the node has read the directory.

**Test:** `TestSuccessorKeepsItsLimitsAndFeaturesWithoutTheDirectory` in `internal/simulation`.

**Cost:** A node with neither that record nor a replica answers `GetRoutes` with `UNAVAILABLE`.
