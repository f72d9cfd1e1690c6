# A node served the log of another cluster

State: partly fixed

- Group: Lost data and wrong answers
- Trigger: A node of release 0.1.0 or 0.2.0 was given a file of the same node ID in another cluster, and is its shard's only voter or was upgraded by an earlier release
- Effect: It serves that cluster's rows
- Workaround: Restore only whole data directories; with several voters, run `verify`

The journal admitted it, and a model tester of the operator's tools reproduced it: with one log segment of another cluster, a node returned that cluster's rows.

**Cause.** Only the name of a separate file recorded the owner. Shard IDs, terms and indexes repeat in every cluster.

**Fix.** The manifest and each segment header name the cluster and the node, and the manifest already names each table by a random ID. A node refuses to start with a file of another owner. Seeding the
checksums, as the tester suggested, would have made the node delete the file as corrupt, and the error could not have named its owner. Once a node has written such files, it also refuses a manifest or
a last segment without an owner, which covers a whole directory of 0.1.0. The directory cache had the same gap, and a foreign one made the node erase its replicas. It names its cluster too.

A manifest or segment of an earlier release names no owner, but each replica ID in it contains its node. The upgrade refuses one of another node ID.

**The second fix.** Two cases remained: a file of the same node ID in another cluster that was swapped in before the upgrade, and a table of 0.1.0 swapped for another with its number.
No byte of such a file is derived from the cluster's ID, so only the peers can tell. A node that adopts files without an owner, or finds a table without an ID, now serves no client of
a shard until every voter has the same rows. The leader reads each replica once, in pages with timestamps of their own. A compaction gives every table an ID, so this happens once.

My first version needed only a majority, and skipped the voters that did not answer. A test with a longer foreign log refuted it: that node could win the election and replicate its last entries, and
the others would then agree. With foreign tables too, it sent snapshots that replaced their replicas. An adopted replica now sends none until a majority has matched it.

**Limits.** A shard with one voter has nothing to compare with: for each swapped file there is a history in which this node wrote the same bytes. Files that an earlier upgrade has adopted are not compared again.
`TestSoleVoterServesNoRowOfAnAdoptedForeignFile` is expected to fail.

**On real processes.** A model tester upgraded five nodes of `128b67c`, one of them with the longer log of another cluster. That node either stayed unverified, or stopped at an
entry whose timestamp was too low. No node served a client. But `status` said `AVAILABLE`, so each replica now reports its refusal.

**Tests.** `TestNodeRefusesOneFileOfAnotherNode`, `TestSegmentWithoutAnOwnerIsAcceptedOnlyAtTheUpgrade`, `TestCacheOfAnotherClusterRemovesNoReplica`, `TestUpgradeRefusesASegmentOfAnotherNode`
and `TestUpgradeRefusesAManifestOfAnotherNode`. The second fix has `TestClusterServesNoRowOfAnAdoptedForeignFile`, `TestLeaderWithForeignFilesReplacesNoReplica`,
`TestUpgradedShardWaitsForEveryVoter` and `TestUpgradedClusterServesOnlyIfItsReplicasAreEqual`.

**Cost.** Version 2 of the segment header has 12 more bytes. If the log is corrupt within the segments of an earlier release, [all of it counts as corrupt](upgraded-log-corruption.md).
