# After a power loss, a shard waits for a voter that a given-up move has erased

State: fixed

A model tester of the log's repair let a recovery give up a move, brought all nodes back, and cut their power at once. In 12 of 21 random runs, shards then stayed unavailable
although all six nodes answered. `status` named `recover`, which repaired them without loss in 7 of 7 runs.

**Cause.** The recovered descriptor lists a voter that its node has erased, and never recreates. [Only a leader removes such a voter](given-up-move-erased-voter.md). After a power loss
an election needs every voter, so the erased one counts as a dead node, as in [one dead node and two reboots](known-two-reboots.md). The test needs only one recovery.

**Why it is open.** It was found too late for a change of the rejoin protocol, and none was tried. Omitting the erased voter from the election is not safe by itself: if the
other disks are old copies, it may have acknowledged entries that they lack.

**Recommended design.** Record the epoch with each removal in the manifest. A voter that was erased in a history that the candidate's recovery gave up has acknowledged nothing since that recovery,
so its node could answer as a voter with an empty log. Put that into the exhaustive check of rejoin first, with old copies of the disks.

**Test.** `TestShardWithAnErasedVoterRecoversFromAPowerLoss` is expected to fail. It also shows that a recovery then keeps the last write.

**Since a recovery [founds a successor](../recovery-successors.md).** If the erased voter's node is a member, it forgets the removal and gets a copy before the first election.
Otherwise no election waits for it. The test passes.
