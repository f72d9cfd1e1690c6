# Two old disks serve if one is a copy of the first learner

State: fixed

**Fix.** [Shards no longer gain voters](../replication-factor.md), and the length of `--join` decides nothing. The rest of this entry describes the earlier design.
Regression tests: `TestDisksFromEachStepOfAMoveCompleteNoFormerQuorum` and `TestBackupsFromBeforeAGrowthDoNotStart`.

- **Found by** a model tester of the fixes for small clusters, on real processes.
- **Symptom.** A founder had two addresses in `--join`, node 2 had five, and the cluster grew to five nodes. Both disks were restored and rebooted while the other nodes were paused:
  the founder's from the time of two voters, and node 2's from when it was a learner with its snapshot. They served purged rows and acknowledged a write that was then lost
  (3 of 3 runs, with up to four restores each and node 2's syncs delayed until the copy; 0 of 2 with the other nodes running). `b80e273` does the same.
- **Cause.** `mayHaveMissedGrowth` is false for a replica that is a learner in its own descriptor. It votes without reporting a possible loss, and the founder counts it as the second voter.
- **Proposed fix,** not yet checked in the simulation or the exhaustive check. An unwitnessed learner of a sole voter ignores vote requests unless its list has two addresses.
  The tester's script then passed (2 of 2 runs). Its liveness is unchecked.
- **Test.** `TestKnownBugOldDisksOfAFounderAndItsLearnerElectALeader` in `internal/simulation` is expected to fail. It drops the catch-up and nomination messages that compete with the election.

**Unfinished attempt:** A replica with an unwitnessed disk and a list of other than two addresses flagged its rejoin messages, and a receiver with two voters counted it as having lost data.
The first learner's promotion waited until its verification was synced. That passed the simulation's tests, but is not in the product. One doubt is that `recover` takes the loss from the learner's own report.
