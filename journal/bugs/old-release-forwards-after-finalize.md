# A decommissioned node of an earlier release forwards an add as an empty put

State: fixed

**Found by:** a model tester of earlier leads.

**How it showed:** A decommissioned node of 0.7.0 was paused during `upgrade finalize`. It then forwarded an add without its computation, which
emptied the counter.

**Cause:** A finalization skips removed nodes, and shards served their requests.

**Fix:** A node refuses the shard requests of a removed peer whose record has a lower version than the cluster's, or than the one that the node has
pinned. The handshake cannot tell: 0.7.0 to 0.9.0 have one protocol version. A node that has not yet received the peer's removal does not refuse it.

**Test:** `TestRemovedNodeOfAnEarlierReleaseForwardsNoWriteAfterAFinalization` in `internal/simulation`.

**Cost:** One lookup of a node's record for each forwarded request; not measured alone.
