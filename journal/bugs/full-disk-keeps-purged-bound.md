# One node below its disk reserve keeps a purged shard bound on every node

State: fixed

**Found by:** a model tester of the fixes for compactions. Release 0.11.0 has it too.

**How it showed:** One of three nodes had 50 MiB free, below its reserve of 75 MiB. A purge removed the row at a shard's bound. After two deadlines the key was still in the files of both healthy
nodes, in two of two runs. The receipt said `overdue`, and named no disk. It was erased 18 s after space was freed.

**Cause:** A merge was refused if any replica's disk was below its reserve, even if it removed a purged bound and had no row to copy. So was the split before it, if the leader or a quorum was.

**Fix:** Both are refused only below the reservations, like a point delete. Once such a merge has copied 256 KiB of rows, a disk below its reserve cancels it, and the source then splits off its history too.
A full node does not begin a rewrite for a merge that does not fit. A receipt that waits only for its confirmation names the nodes with full disks.

**Limit:** Below the reservations a node skips rows and splits, so like a stopped node it keeps its shards from merging. The receipt names it.

On real processes, the purge was erased in 16 s, and in 14 s in the control (one run each).

**Test:** The four tests of `internal/simulation/full_disk_bound_test.go`. Those with ten seeds first run for an erasure deadline: without that, 3 of 30 runs showed
[known-bound-in-watermarks](known-bound-in-watermarks.md), because a shard lagged in the cluster's first round. With it, 0 of 80 did.

**Cost:** Each attempt may copy up to 768 KiB of rows into the reserve. `NodeEvidence` has a new field, which older nodes ignore. A leader of release 0.12.0 still refuses.
