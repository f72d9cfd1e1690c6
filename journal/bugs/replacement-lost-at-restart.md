# The replacement of a conflicting recovery was lost if every node restarted

State: fixed

- **Found by** the model that fixed [conflicting recoveries](recovery-conflict-unresolved.md), by reading. It was reproduced in a store test, and not run on real processes.
- **Symptom.** The last replica of a given-up history was discarded while the surviving history had no leader. If its node and its peers then restarted, no lineage
  ever ordered the two histories. The children of the given-up one would have stayed, with their rows.
- **Cause.** The proof ends with the discarded replica, and its result was only in memory.
- **Fix.** The node adds the replacement to `data-loss`, which it already saves before it removes that replica's log. After a restart it requests it from each leader, as before.
- **Test.** `TestReplacementIsRecordedAfterTheProvingReplicaIsDiscarded/every_node_restarts` timed out without the fix.
- **Cost.** One field in `data-loss`, with a few bytes for each conflict.
