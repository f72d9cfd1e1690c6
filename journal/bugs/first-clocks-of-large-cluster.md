# Three wrong clocks of a large cluster set a restarted node's time

State: fixed

- **Found by** reading `liveness/median_clock.go`, and then shown in a simulation of nine nodes.
- **Symptom.** A restarted node and the first two peers that answered were 30 days ahead. It took their time as its reference although six right clocks
  were about to arrive, and could have stamped entries with it.
- **Cause.** [Three agreeing clocks](minority-clocks.md) sufficed, however many peers the node had.
- **Fix.** While a peer is neither heard nor down, the first reference needs a majority of all the node's peers. Once the others are down, three
  agreeing clocks still suffice, because they can be the majority of a shard, which must serve. Three wrong clocks that are cut off from all
  right ones are thus a wrong majority, as in a cluster of five.
- **Tests.** `TestRestartedNodeWaitsForAMajorityOfTheLiveClocks` and `TestRestartedNodeTakesThreeAgreeingClocksOnceTheOtherPeersAreDown`.
- **Cost.** A node that starts while most of its peers are down assigns its first timestamp up to 450 ms later.
