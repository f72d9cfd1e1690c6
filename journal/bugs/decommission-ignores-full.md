# A decommission is accepted although the only spare node has no space

State: fixed

**Found by:** a model tester of the operator's interfaces.

**How it showed:** The only node without a replica had a full disk. The command was accepted, and then waited for ever without a reason.

**Cause:** The check counted full nodes, and summed the free bytes of all nodes, including their reserves and the nodes that already hold
those shards.

**Fix:** Nodes report their space above the reserve. The check gives each replica to the node with the most space that lacks its shard, and
refuses if one does not fit. The progress line names the nodes that are too full. A first fix, which only skipped full nodes, missed a node
just above its reserve.

**Test:** `TestDecommissionIsRefusedIfTheOnlySpareNodeIsFull`, `TestDecommissionIsRefusedIfTheReplicasExceedTheSpareNodesSpace` and
`TestBlockedDecommissionNamesTheFullNodes`.

**Cost:** One field in each report. The check is greedy and ignores zones, so it can be wrong about a tight fit.
