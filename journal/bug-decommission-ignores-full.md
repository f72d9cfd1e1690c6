# A decommission is accepted although the only spare node has no space

State: partly fixed

**Found by:** a model tester of the operator's interfaces.

**How it showed:** The only node without a replica had a full disk. The command was accepted, and then waited for ever without a reason.

**Cause:** The check counted full nodes, and summed the free bytes of all nodes, including their reserves and the nodes that already hold
those shards.

**What is left:** The command is refused, naming the full nodes, if a shard has no other spare node. It is still accepted if a spare node is
above its reserve by less than the replicas' size, and the progress line does not name a disk that fills during the move.

**Test:** TestDecommissionIsRefusedIfTheOnlySpareNodeIsFull in `internal/directory`, and
`TestDecommissionIsRefusedIfTheReplicasExceedTheSpareNodesSpace` for the rest.
