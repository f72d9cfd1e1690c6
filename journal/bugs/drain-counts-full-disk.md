# `node drain` and `status` count a voter whose disk takes no log entries

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** With one node of five down and a second one's disk full, `status` tolerated one more failure and a third node's drain
succeeded. Once that node stopped, even range deletes failed, and `status --check` exited with 0.

**Cause:** Both took every verified replica for healthy. `tidemark_under_replicated_shards` counted every live node, even one without its replica.

**Fix:** A node reports a disk fault while it has no space for range deletes, or a disk operation has been unfinished for 2 s. This does not
depend on its peers, whose disks may have the same fault. Drains, the tolerated failures and a shard's availability omit such a voter, and
`status` names it. The metric omits voters that are unverified, lack their replica, or have a full or stalled disk. On real processes the drain is now refused.

**Test:** `TestNoDrainCountsAFullOrStalledDisk` in `internal/directory`, `TestShardAvailability` in `internal/server/admin`, and
`TestLeaderCountsNoVoterWithoutAReplicaOrDiskSpace` in `internal/store`.

**Cost:** `ReplicaStatus` has the new field `disk_fault`. A shard without a quorum of working disks is `UNAVAILABLE` even while it answers
reads, and draining one of its nodes needs `--force`.
