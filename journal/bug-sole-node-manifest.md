# The only copy of a shard was deleted for a corrupt manifest

State: partly fixed

A model tester of suspected bugs flipped one bit in the manifest of a one-node cluster that a second node had once joined. The node deleted 8 MB of intact tables. A review by a model
predicted the same if the only peer is an empty learner.

**Cause.** Any other node record or address counted as a peer with the data.

**Fix.** The node discards its tables only if each of its shards, in its saved catalog, has a voter on another node that is not removed. A learner does not count. A stale catalog errs
towards keeping the files, because a shard's voters never shrink to one.

**Still open.** If every voter of a shard starts with a corrupt or missing manifest, each relies on the others and deletes its tables. That is beyond the two damaged disks of the fault model, but a
copy of one manifest would have saved the rows. The fix is to keep the tables aside until the replicas are rebuilt. That doubles the disk space of a repair and must hold back the erasure
watermark, and it was not attempted.

**Tests.** `TestOnlyAVoterOfEveryShardCountsAsAPeer`. `TestTablesSurviveTheLossOfEveryManifest` is expected to fail.

**Cost.** A node that keeps its files needs an operator.
