# One cut link between the directory's leader and a shard's leader blocks that shard's repair

State: open

**Found by:** a model tester of the operator's interfaces.

**How it showed:** A dead node's replica was not replaced within 90 s, with a repair delay of 5 s, and nothing named the link.

**Cause:** Reports to the directory are relayed, but its orders to a shard's leader are sent directly.

**What is left:** No fix was attempted. A follower of the shard could relay the order.

**Test:** `TestShardIsRepairedWithoutALinkBetweenItsLeaderAndTheDirectorys` in `internal/directory`.
