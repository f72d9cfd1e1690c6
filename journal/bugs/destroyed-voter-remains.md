# A destroyed node stayed a voter of a small cluster for good

State: fixed

**Found by:** a model tester of the operator's interfaces.

**How it showed:** In a cluster of three, the runbook's steps for a lost disk left four voters, one of them destroyed. One more failure
stopped every shard. A cluster of four kept five voters, so `verify` failed until a fifth node joined.

**Cause:** The new node joined while the old one still counted as a member, so it was added instead of swapped in. No step only removed a
voter.

**Fix:** The planner removes a destroyed voter that no node is left to replace, through a joint configuration with an outgoing voter and no
incoming one. Removing every such voter was rejected: a cluster of five would shrink to a quorum of two while it waits for machines. So a
fifth voter goes only if five nodes have never run together. The directory observes that: the fifth registration sets `is_small` in
the cluster's record, and reports of five nodes after the latest registration clear it. A delayed report of the lost node can only keep a voter.

**Failed attempts:** Two inferred the cluster's size from addresses. [Each](five-nodes-shrink.md) [shrank](five-voters-shrink.md) a cluster of five, and was undone.

**Test:** `TestDestroyedVoterIsRemovedAfterItsReplacementWasAdded` and `TestDestroyedVoterIsRemovedDuringFaults`, for three and four nodes,
`TestClusterOfFourToleratesAFailureAfterADiskWasReplaced` and `TestFifthVoterIsRemovedOnlyIfFiveNodesNeverRanTogether`. The exhaustive check has no such configuration.

**Cost:** One field in a peer message, and one in the cluster's record. A cluster of four that declares a disk destroyed commits on two of three disks until a new node
joins. Earlier releases kept no such record, so a cluster that had five registrations before its upgrade counts as one of five.
