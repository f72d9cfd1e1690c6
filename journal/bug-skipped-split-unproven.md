# A restarted node that missed a split cannot vote for the child

State: open

**Found by:** a model tester of replication.

**How it showed:** A node was down during a split, two others died, and the first returned with its disk and witness. The parent served; the
child elected no leader.

**Cause:** The node receives the parent by snapshot. The witness made the parent Current at a generation above the split, so the skipped
span is not recorded, and the child opens as Unproven.

**What is left:** No fix was attempted. Passing the child's state to `OpenChild` is unsafe: a superseded disk could then elect a leader
without an acknowledged write. The parent's rejoin record must be frozen before its snapshot, and that path added to the exhaustive check
first.

**Test:** `TestNodeThatMissedASplitVotesForItsChild` in `internal/simulation`.
