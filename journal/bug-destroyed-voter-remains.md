# A destroyed node stayed a voter of a small cluster for good

State: fixed

**Found by:** a model tester of the operator's interfaces.

**How it showed:** In a cluster of three, the runbook's steps for a lost disk left four voters, one of them destroyed. One more failure
stopped every shard. A cluster of four kept five voters, so `verify` failed.

**Cause:** The new node joined while the old one still counted as a member, so it was added instead of swapped in. No step only removed a
voter.

**Fix:** The planner removes a destroyed voter that no node is left to replace, through a joint configuration with an outgoing voter and no
incoming one. A fifth voter goes only if the cluster never had five nodes at once. The directory marks a node that registers at the address
of an earlier one. It does not count towards the cluster's size while the two records still share that address.

**Failed attempts:** Removing every such voter would shrink a cluster of five to a quorum of two while it waits for machines. Removing a fifth
whose address another voter has [did so too](bug-five-nodes-shrink.md). Counting distinct addresses was rejected, because a node can move
to the address of a dead one.

**Test:** `TestDestroyedVoterIsRemovedAfterItsReplacementWasAdded` and `TestDestroyedVoterIsRemovedDuringFaults`, each with three and four
nodes, `TestClusterOfFourToleratesAFailureAfterADiskWasReplaced` and `TestClusterOfFiveKeepsFiveVotersAfterOneOfTwoDestroyedDisksWasReplaced`.
The exhaustive check has no such configuration.

**Cost:** One field in a peer message, and one in a node's record. A cluster of four that declares a disk destroyed commits on two of three
disks until a new node joins. Four nodes count as five, and wait for a fifth, if a replacement had a new address or registered with an
earlier release: no record tells that from a cluster that has grown and lost a node.
