# A node served the log of another cluster

State: partly fixed

The journal admitted it, and a model tester of the operator's tools reproduced it: with one log segment of another cluster, a node returned that cluster's rows.

**Cause.** Only the name of a separate file recorded the owner. Shard IDs, terms and indexes repeat in every cluster.

**Fix.** The manifest and each segment header name the cluster and the node, and the manifest already names each table by a random ID. A node refuses to start with a file of another owner. Seeding the
checksums, as the tester suggested, would have made the node delete the file as corrupt, and the error could not have named its owner. Once a node has written such files, it also refuses a manifest or
a last segment without an owner, which covers a whole directory of 0.1.0. The directory cache had the same gap, and a foreign one made the node erase its replicas. It names its cluster too.

**Still open.** A file of an earlier release names no owner, so one that was swapped in before the upgrade is adopted; nothing in it could tell. A table of 0.1.0 has no ID, so it can also be swapped
for another one of 0.1.0 with the same number, until a compaction rewrites it. `tidemark verify` shows whether the replicas' rows differ.

**Tests.** `TestNodeRefusesOneFileOfAnotherNode`, `TestSegmentWithoutAnOwnerIsAcceptedOnlyAtTheUpgrade` and `TestCacheOfAnotherClusterRemovesNoReplica`. `TestUpgradeRefusesASegmentOfAnotherNode` is expected to fail.

**Cost.** Version 2 of the segment header has 12 more bytes. If the log is corrupt within the segments of an earlier release, [all of it counts as corrupt](bug-upgraded-log-corruption.md).
