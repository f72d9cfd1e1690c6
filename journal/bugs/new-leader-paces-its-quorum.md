# A new leader paced the catch-up that its first commit needed

State: fixed

**Found by:** a model tester, in [a trial on real processes](../trial-of-early-reads-and-catch-up.md).

**How it showed:** Two of five nodes returned after 10 s, and the leader was killed 200 ms later. Writes stopped for 2.6 to 7.5 s in four of five rounds. They now stop for 0.2 to 0.3 s.

**Cause:** A new leader's `MatchIndex` of a lagging follower is 0 until its first append succeeds. `IsUncached` is false for an index before the log, so such followers formed the quorum that permits the pacing.
That first append then waited for the pacer, which had also been charged with the unpaced catch-up of the node's other shards.

**Fix:** The quorum counts only followers in the state `Replicating`, and an unpaced append is not charged.

**Test:** `TestNewLeaderDoesNotPaceTheCatchUpThatItsQuorumNeeds`.
