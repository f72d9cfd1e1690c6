# A third node is refused by a follower with two addresses in `--join`

State: fixed

**Fix.** [Shards no longer gain voters](../replication-factor.md), and the length of `--join` decides nothing. The rest of this entry describes the earlier design.
Regression tests: `TestUpgradedPairAdmitsAThirdNodeThroughItsFollower`.

- **Found by** a model tester of the fixes for small clusters, on real processes.
- **Symptom.** Node 1 listed two addresses, and node 2 another number, which [permits a growth](shards-stay-at-two.md). Node 3 listed only node 1. It was refused while node 2 led the directory
  (2 of 2 runs), and joined if node 1 did. `/readyz` names the workaround. `b80e273` admits the node (1 run).
- **Cause.** `Join` asks the local replica of the directory, and `CheckGrowth` sees the other voter's flag only as the leader.
- **Proposed fix.** None.
- **Test.** `TestKnownBugFollowerWithAShortListRefusesAThirdNode` in `internal/simulation` is expected to fail. It calls `Store.CheckGrowth`, as `Join` does, and not the RPC.

**Unfinished attempt:** A follower admitted the node if its leader's last message permitted the growth. That passed the simulation's tests, but is not in the product.
