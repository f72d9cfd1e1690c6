# One cut link between the directory's leader and a shard's leader blocks that shard's repair

State: fixed

**Found by:** a model tester of the operator's interfaces.

**How it showed:** A dead node's replica was not replaced within 90 s, with a repair delay of 5 s, and nothing named the link.

**Cause:** Reports to the directory are relayed, but its orders to a shard's leader are sent directly.

**Fix:** A ping precedes each order and each drain. If it fails, or has no answer after 150 ms, pings go through three random nodes, and the
request takes the first path that answers. Sending the order itself on several paths would have repeated slow ones, such as splits.
The added round trip showed that a copy to a node whose disk had filled could end before the next plan cancelled it, so such a report starts a
plan at once.

**Test:** `TestShardIsRepairedWithoutALinkBetweenItsLeaderAndTheDirectorys` and `TestOperatorsOrdersPassACutLink` in `internal/directory`.

**Cost:** Two fields in a peer message, and one round trip for each order. An operator's order for a paused leader waits for the ping's timeout
before it asks a follower. Not measured.
