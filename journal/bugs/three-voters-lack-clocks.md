# A quorum of three voters waits for a third clock

State: fixed

- **Found by** seed 21142 of `7f9e0d3`, the only failure among 32,000.
- **Symptom.** Two of four nodes ran, with a quorum of every shard. They elected leaders, which logged nothing, so no node could join either. The run had a
  recovery, and the first guess was that the successor's directory failed to start.
- **Cause.** A restarted node with three or more peers needed three agreeing clocks, which only a quorum of five voters guarantees.
- **Fix.** It needs as many as a quorum of its replication factor, so three voters tolerate one wrong clock.
- **Test.** `TestQuorumOfThreeVotersGetsAClockReferenceWhileItsOtherPeersAreDown`.
