# Each split of the merged shard restarts the erasure of a bound

State: fixed

**Found by:** a model tester who checked a record of clients' requests.

**How it showed:** The shard that took over a purged span split every 3 s. With a deadline of 60 s, the purge was erased after 148 s.

**Cause:** Each node kept its progress by shard ID, so a child asked the cluster for a later target, and repeated the node's own steps.

**Fix:** The merge's last step follows the directory's record, so its timestamp is the target for all children and replicas. That alone still missed the deadline in
the simulation, so a child also starts with its parent's progress.

**Test:** `TestSplitsDoNotDelayTheErasureOfABound` in `internal/simulation`.

**Cost:** After the merge of a marked bound, the shard's next merge waits for one report to the directory. Not measured.
