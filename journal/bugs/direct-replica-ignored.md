# A direct read ignored replica_node_id

State: fixed

A model tester of sibling mistakes sent a direct get that named a paused node. The receiving node answered from its own replica.

**Cause.** Only the forwarding path read the field.

**Fix.** A direct read that names another node is `INVALID_ARGUMENT`.

**Test.** `TestDirectReadRefusesAnotherNodesReplica`.

**Cost.** None.
