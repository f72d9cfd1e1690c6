# A restarted node that missed a split could not vote for the child

State: fixed

**Found by:** a model tester of replication, and a second one through the public interfaces.

**How it showed:** A node was down during a split, two others died, and the first returned with its disk and witness. The parent served; the
child elected no leader.

**Cause:** The node received the parent by snapshot. Only a parent that was Current for the split recorded the skipped span, and a
restarted one never is. The child therefore opened as Unproven.

**Fix:** Every intact parent records the span, with its machine and generation frozen before the snapshot (`rejoin.SkippedSplit`). The child
starts as applying the split would have started it, which after a restart is Intact. Each key is still used once.

Both testers suggested opening the child with its own state. It would then adopt the snapshot's Rejoin, which can belong to a copy of the
disk that served only the child. The exhaustive check has that variant as a removed rule, and finds a lost write in 20 steps.

**Test:** `TestNodeThatMissedASplitVotesForItsChild` in `internal/simulation`, and the exhaustive bounds `skipped-split`,
`skipped-lost-split` and `skipped-split-of-copy`.

**Cost:** None in format or protocol. A [second restart](restart-between-split-snapshots.md) still loses the record.
