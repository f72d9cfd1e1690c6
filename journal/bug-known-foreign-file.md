# A node served the log of another cluster

State: partly fixed

The journal admitted it, and a model tester of the operator's tools reproduced it: with one log segment of another cluster, a node returned that cluster's rows.

**Cause.** Only the name of a separate file recorded the owner. Shard IDs, terms and indexes repeat in every cluster.

**Fix.** The manifest and each segment header name the cluster and the node, and the manifest already names each table by a random ID. A node refuses to start with a file of another owner. Seeding the
checksums, as the tester suggested, would have made the node delete the file as corrupt, and the error could not have named its owner. Once a node has written such files, it also refuses a manifest or
a last segment without an owner, which covers a whole directory of 0.1.0. The directory cache had the same gap, and a foreign one made the node erase its replicas. It names its cluster too.

A manifest or segment of an earlier release names no owner, but each replica ID in it contains its node. The upgrade refuses one of another node ID.

**The rest cannot be fixed.** It is a file of the same node ID in another cluster that was swapped in before the upgrade, or a table of 0.1.0 swapped for another with its number.
No byte of such a file is derived from the cluster's ID, and no byte of such a table from its node or its manifest. So for each swapped file there is a history in which this node wrote the
same bytes, and in which it must open them. The lineage in a segment's header does not help: it is random, and names no parent after a reboot. A check of plausibility would catch some swaps, but only the peers can tell the two histories apart: `tidemark verify`, a step of the upgrade,
shows whether the replicas' rows differ. A compaction gives the table an ID.

**Tests.** `TestNodeRefusesOneFileOfAnotherNode`, `TestSegmentWithoutAnOwnerIsAcceptedOnlyAtTheUpgrade`, `TestCacheOfAnotherClusterRemovesNoReplica`, `TestUpgradeRefusesASegmentOfAnotherNode`
and `TestUpgradeRefusesAManifestOfAnotherNode`. `TestUpgradeAcceptsASegmentInOneClusterOnly` is expected to fail.

**Cost.** Version 2 of the segment header has 12 more bytes. If the log is corrupt within the segments of an earlier release, [all of it counts as corrupt](bug-upgraded-log-corruption.md).
