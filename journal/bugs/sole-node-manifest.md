# The only copy of a shard was deleted for a corrupt manifest

State: fixed

A model tester of suspected bugs flipped one bit in the manifest of a one-node cluster that a second node had once joined. The node deleted 8 MB of intact tables. A review by a model
predicted the same if the only peer is an empty learner.

**Cause.** Any other node record or address counted as a peer with the data.

**Fix.** The node discards its tables only if each of its shards, in its saved catalog, has a voter on another node that is not removed. A learner does not count. A stale catalog errs
towards keeping the files, because a shard's voters never shrink to one.

That left every voter relying on the others if all lose their manifests. The tables therefore stay under their names, with the manifest as `MANIFEST.damaged`, until
every replica that the catalog lists for the node has caught up. They hold the node's erasure watermark at zero. Moving them to another directory was
considered; in place, they need only the existing reference counts, and an operator only has to put the manifest back. Entries that were only in the log are
the subject of [absent-file-erases-log.md](absent-file-erases-log.md).

A stale catalog, just after the cluster grew from one node, blocked the repair for good. The file `accept-data-loss` overrides the check for one start.

**Tests.** `TestOnlyAVoterOfEveryShardCountsAsAPeer`, `TestTablesSurviveTheLossOfEveryManifest`, `TestTablesOfALostManifestAreRemovedAfterTheRepair`,
`TestAcceptanceOfDataLossAppliesToOneStart`.

**Cost.** A node that keeps its files needs an operator. A repair needs up to twice the disk space; on a full disk, a leader's snapshot removes the kept tables.
No purge is reported as erased until the repair ends. Not measured.
