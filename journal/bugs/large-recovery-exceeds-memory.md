# `recover` ran out of memory with 960 nodes

State: fixed

**Found by:** [a run of 960 nodes](../fleet-of-0.14.0.md).

**How it showed:** The kernel killed the command at 16 GB, during its survey. No node had changed.

**Cause:** Each node reports the routes of all 100,000 shards, and the command decoded and kept all of them at once.

**Fix:** It reads 16 reports at a time, and keeps one copy of equal routes and plans. The plan also keeps its uncovered keys in a B-tree.

**Test:** `TestReportsShareOnlyEqualParts` and `BenchmarkPlanOfALargeCluster` in `internal/recovery`.

**Cost:** Each route is encoded once more.
