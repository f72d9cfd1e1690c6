# A destroyed node stayed a voter of a small cluster for good

State: partly fixed

**Found by:** a model tester of the operator's interfaces.

**How it showed:** In a cluster of three, the runbook's steps for a lost disk left four voters, one of them destroyed. One more failure
stopped every shard.

**Cause:** The new node joined while the old one still counted as a member, so it was added instead of swapped in. No step only removed a
voter.

**Fix:** The planner removes a destroyed voter that no node is left to replace, through a joint configuration with an outgoing voter and no
incoming one. Removing every such voter was rejected: a cluster of five would shrink to a quorum of two while it waits for machines. So only
the fourth voter goes, and [never a fifth](bug-five-nodes-shrink.md). A cluster of four therefore keeps five voters, which costs no quorum,
but `status` shows one as missing and `verify` fails until a fifth node joins. Telling that voter from a cluster of five that waits for a
machine needs a record of whether five nodes ever ran together.

**Failed attempt:** Marking a node that registers at an earlier node's address, and not counting it towards the cluster's size. That
[shrank a cluster of five](bug-five-voters-shrink.md) and was undone.

**Test:** `TestDestroyedVoterIsRemovedAfterItsReplacementWasAdded`, and `TestDestroyedVoterIsRemovedDuringFaults`, which also passed with
600 seeds. `TestClusterOfFourToleratesAFailureAfterADiskWasReplaced` has the remainder as an expected failure. The exhaustive check has no such configuration.

**Cost:** One field in a peer message. A cluster of four that declares a disk destroyed commits on two of three disks until a new node
joins.
