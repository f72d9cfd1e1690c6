# A file that was absent for one start erased the intact log

State: fixed

A model tester of the disk fixes started a one-node cluster before one table, or one log segment, had been copied. The node removed the shard's log, or every later
segment. The file's return did not bring back the writes and a purge. With five nodes, the same happened if the file was absent on all three holders of a write.

**Cause.** A start discarded whatever depended on a missing file, and trusted the peers to have it.

**Fix.** Without peers the node refuses, until the file is back or an operator creates `accept-data-loss`. A sole voter that finds corruption while it runs keeps its log.
The scrub and `verify` do not count a learner as a peer. With peers, the start discards nothing, and the repair stays automatic:

| Absent or incomplete | Kept | Until |
|---|---|---|
| A table, the manifest, or the first segments | The replica's log, and the tables that the manifest does not name | A leader's snapshot is complete. The log outlasts another peer's snapshot if it continues that. |
| Any other segment | Every segment. The node copies the usable entries to higher segment numbers, and more of it at a start that finds the file back. | Every replica of the node has caught up |

A kept log refuses the snapshot of a peer that does not lead and ends before the log starts. With two damaged disks and no leader, that alone would block the repair. So the refusal
names the entry before the log, the peer commits it and takes a checkpoint, and a segment now retires only once the durable commit index covers it.
A log needs no manifest to be matched to a snapshot: a term belongs to one epoch, so the snapshot's last index and term prove a common history.

A second corrupt manifest used to replace `MANIFEST.damaged`, the only record of the kept tables. It now gets a numbered name.

**Failed attempts.** Refusing to start after a gap in the segment numbers failed 21 of 2,500 simulation seeds, which expect an automatic repair. Keeping the log also after
corruption found at run time turned, with an old manifest, the loss of one shard into that of the node. The file `data-loss` now names the shards whose loss it has recorded, for the same reason.

**Limits.** After a reboot, a missing last segment looks like an old copy of the disk.
Kept files give way to a leader's snapshot that does not fit, [once every shard has a leader](kept-files-removed-for-another-shard.md). The log is [no longer copied](one-bit-refuses-start.md). Later testers found [a skipped copy](set-aside-no-room.md), [ignored segments](returned-segment-hides-log.md),
[reused table numbers](table-number-reuse.md), [an early truncation](returned-manifest-after-checkpoint.md) and [a blocked recovery](corrupt-child-blocks-recover.md).

**Tests.** `TestFileThatIsAbsentOnThreeNodesForOneStartLosesNoWrite` (13 of its 16 cases failed), `TestTwoKeptLogsAreRepairedWithoutALeaderOrAnOperator`, `TestOrphanLogRecordsItsLossOnce`,
`TestSetAsideSegmentsAreRemovedAfterTheRepair`, `TestSecondCorruptManifestKeepsTheFirst`, `TestSoleVoterLosesNothingIfAFileIsAbsentForOneStart`,
`TestSoleVoterBehindItsWitnessServesAfterTheStepsThatItsErrorNames`, `TestSoleVoterThatFindsCorruptionKeepsItsLog` and `TestScrubDoesNotCountALearnerAsAPeer`.
Five processes lost three of three writes without their manifests, and one of three without a segment. They now lose none.

**Cost.** One damaged file keeps a one-node cluster down, with all its shards, until an operator acts. A start after a loss in the log copies it, and delays erasure until the node is repaired. Unreadable segments may hold any version, so they withdraw earlier erasures meanwhile, as a lost manifest does.
If three nodes never get their files back and the other two are behind their logs, `recover` needs `accept-data-loss` on them first. The retirement of a segment can take one more sync.
The log directory has `.start` files, and `data-loss` and the reply to a snapshot have new fields. No time was measured.
