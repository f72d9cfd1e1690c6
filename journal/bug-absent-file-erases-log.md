# A file that was absent for one start erased the intact log

State: partly fixed

A model tester of the disk fixes started a one-node cluster before one table, or one log segment, had been copied. The node removed the shard's log, or every later
segment. The file's return did not bring back the writes and a purge.

**Cause.** Only the repair of a manifest asked whether a peer has a copy.

**Fix.** Every start that would discard log entries asks: after a gap or corruption, for a replica with an unreadable table, and for a log that continues no checkpoint.
Without peers the node refuses, until the file is back or an operator creates `accept-data-loss`. A sole voter that finds corruption while it runs keeps its log.
The scrub and `verify` do not count a learner as a peer.

With peers, a replica that starts with an unreadable table keeps its log too. It goes when a leader's snapshot is complete, and outlasts the snapshot of a peer that is behind
if it continues that. Keeping it also after corruption found at run time was tried and undone: with an old manifest, it turned the loss of one shard into that of the node.

**Still open.** If the manifest or a segment is absent on all three holders of a write at once, each trusts its peers and cuts its log. So does an absent table, if the other
peers are behind the start of the log. That is beyond the two damaged disks of the fault model, and the shard waits for `recover`. Without its manifest, a log cannot be matched to
a snapshot's history; refusing every such start would end the automatic repair.

**Tests.** `TestSoleVoterLosesNothingIfAFileIsAbsentForOneStart`, `TestSoleVoterThatFindsCorruptionKeepsItsLog`, `TestScrubDoesNotCountALearnerAsAPeer`,
`TestFileThatIsAbsentOnThreeNodesForOneStartLosesNoWrite`, whose case `MANIFEST` is expected to fail.

**Cost.** One damaged file keeps a one-node cluster down, with all its shards, until an operator acts. The kept log of a corrupt replica delays erasure on its node. Not measured.
