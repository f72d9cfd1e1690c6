# `local start` failed after a decommission

State: fixed

- **Found by** a model tester of the operator's tools.
- **Symptom.** After `node decommission` and `local stop`, `local start` waited for its timeout, and then killed the nodes that it had started.
- **Cause.** It waited until every node was ready, and a decommissioned node never is.
- **Fix.** The wait for a node also ends when that node says that it is decommissioned. A node that was declared destroyed and has kept its
  directory still ends the command at once, with the node's own message.
- **Test.** `TestLocalClusterRestartsWithADecommissionedNode`.
- **Cost.** One more call per poll of a node that is not ready.
