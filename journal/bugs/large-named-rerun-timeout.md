# The rerun of a named batch with many puts never got its result

State: fixed

**Found by:** a model tester of the clients, after a lead from reading.

**How it showed:** With 2 ms in each direction between the nodes, a named batch of 660,000 puts committed in 8 s. Each rerun ended after 30 s with exit code 3.

**Cause:** A rerun, like a late retry, compares its values with the stored ones. It read 64 keys per round trip, and every attempt began again.

**Fix:** Multi-gets read about 8,000 keys per round trip. Each stays within one shard, whose GC threshold decides how old a version it can read. Only a key that
seems to differ, or whose multi-get failed, gets the single read as before. The two reruns of the reproduction take 5.7 and 4.5 s.

**Tests:** `TestRerunOfALargeBatchComparesItsValuesInFewRequests`, and `TestRerunIsComparedWithValuesAboveTheLimitOfAMultiGet` for the single reads.

**Cost:** The comparison shares the node's memory budget for multi-gets. If a shard is unavailable, it fails after two request timeouts instead of one.
