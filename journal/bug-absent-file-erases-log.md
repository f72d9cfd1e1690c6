# A file that was absent for one start erased the intact log

State: partly fixed

A model tester of the disk fixes started a one-node cluster before one table, or one log segment, had been copied. The node removed the shard's log, or every later
segment. The file's return did not bring back the writes and a purge.

**Cause.** Only the repair of a manifest asked whether a peer has a copy.

**Fix.** Every start that would discard log entries asks: after a gap or corruption, for a replica with an unreadable table, and for a log that continues no checkpoint.
Without peers the node refuses, until the file is back or an operator creates `accept-data-loss`. A sole voter that finds corruption while it runs keeps its log.
The scrub and `verify` do not count a learner as a peer.

**Still open.** If a file is absent on all three holders of a write at once, each trusts its peers and discards its log. That is beyond the two damaged disks of the
fault model, and the shard waits for `recover`.

**Tests.** `TestSoleVoterLosesNothingIfAFileIsAbsentForOneStart`, `TestSoleVoterThatFindsCorruptionKeepsItsLog`, `TestScrubDoesNotCountALearnerAsAPeer`.

**Cost.** One damaged file keeps a one-node cluster down, with all its shards, until an operator acts. The kept log of a corrupt sole voter delays erasure. Not measured.
