# A restart between the snapshots of a parent and its child made the child Unproven

State: fixed

**Found by:** two model testers, by reading.

**How it showed:** In the simulation, a node that had missed a split was killed after it installed the parent and before it received the
child. With two other voters down, the child elected no leader until a fourth returned.

**Cause:** The skipped span was held in memory only.

**Fix:** The log holds each skipped span with the parent's frozen rejoin record, and syncs it before the parent's snapshot is installed. A failed
witness clears its intact flag. After a restart the child is at most Intact, and takes nothing from its own snapshot. A replica that starts
removes its keys from the spans, earlier in the log than any of its votes. A start also removes the keys of every shard in the manifest, which
covers a crash before the parent's manifest record or after the child's.

A separate file was rejected: the witness does not cover it, and nothing orders it with the child's votes.

**Test:** `TestNodeThatIsKilledBetweenTheSnapshotsOfASplitVotesForTheChild`, `TestNodeThatIsKilledAtTheManifestRecordOfASkippingParentVotesForTheChild`
and `TestNodeThatRebootsBetweenTheSnapshotsOfASplitDoesNotVoteForTheChild` in `internal/simulation`. The exhaustive check has the path (`split-crash`,
also with a moved or copied disk), and loses a write if the flag survives a failed witness or a key is used twice. It was not run on real processes.

**Cost:** One log sync for a snapshot that skips a split, and a new optional field in the log's records. Each segment repeats the spans. One whose
child has moved away stays until the node holds those keys again.
