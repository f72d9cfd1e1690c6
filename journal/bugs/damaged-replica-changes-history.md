# A damaged replica made an earlier recovery replace a later one

State: fixed

**Found by** the model that fixed [conflicting recoveries](recovery-conflict-unresolved.md), in a store test. After two recoveries, a voter of the later history
restarted with a corrupt table or manifest. It first reached the two nodes of the earlier history, whose epoch was higher, and took their snapshot. The two
intact voters of the later history then saw three of five voters in the other one, and discarded their acknowledged writes.

**Cause.** A voter counted as having left a history although it had only lost its copy.

**Fix.** A reply does not count while its sender has a recorded loss. A corrupt replica also refuses a snapshot of a conflicting history, unless a leader sends it.

**Test.** `TestDamagedReplicaGivesAnEarlierRecoveryNoQuorum` in `internal/store`.

**Cost.** A node without a manifest can still take the earlier history. If that leaves neither history a quorum, the shard waits for the operator, with both kept.

**A sibling.** The new timing made `TestReplicaOfAnEarlierRecoveryIsRebuiltOnceAQuorumHasLeftIt` fail: a replica that was given up while it sent a snapshot blocked the
leader's snapshot for 10 s. A leader's snapshot now ends the transfer of a peer that does not lead.
