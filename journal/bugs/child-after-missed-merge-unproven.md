# A voter that missed the end of a merge gets a later child as unproven

State: open

- Group: Outages and crashes
- Trigger: A voter misses the end of a merge and a later split of the merged keys, and two other voters are down
- Effect: The split's child elects no leader
- Workaround: Start the other voters, or run `tidemark recover`.

**Found by:** a model tester of replication.

**How it showed:** A node was killed in the last milliseconds of a merge. The merged shard split inside the source's former keys, and its log was truncated. Two other
nodes failed, and the first restarted with its disk and witness. The parent served, but the child elected no leader.

**Cause:** A snapshot that skips a split records only the keys that the replica itself has lost, which exclude the merged ones. The child therefore has no intact parent,
and must prove that its disk is current.

**Fix:** None yet. Recording the source's keys too is unsafe by itself: the node may already have had that child by a snapshot, and a child that voted and
moved away could vote again. From its logged `BEGIN` on, the target would have to refuse the snapshots of later children in those keys. That changes the rules of
rejoins, and their model has no merges yet. The present failure loses nothing.

**Test:** `TestVoterThatSkippedAMergeElectsALeaderOfALaterChild` in `internal/simulation`, which is expected to fail.

**Cost:** None.
