# A refused purge kept its name and cutoff

State: fixed

A model tester of suspected bugs had a named purge refused for its request ID, and a named batch for a full disk. The next run succeeded with the
refused run's cutoff, and kept a row written in between.

**Cause.** The claim was stored before the leader's checks, and only a failed precondition or a seal released it.

**Fix.** The ID is checked before the claim. After a refusal that the leader does not record, the node cancels the ID on its home shard, which proves
that no attempt can commit, and then frees the name. A claim that was taken over from an interrupted run stays, because freeing it would itself be a change.
After `UNAVAILABLE` or `ABORTED` the run counts as interrupted, as the manual says.

**Tests.** `TestPurgeWithARefusedRequestIDChangesNothing` and `TestNamedBatchThatAFullDiskRefusesLeavesTheNameAsItWas`. The command line's test of
interrupted purges had used this bug to leave a claim; it drops the write in the network instead.

**Cost.** One field in the claim. A refusal takes one more entry on the home shard and one in the directory; not measured.
