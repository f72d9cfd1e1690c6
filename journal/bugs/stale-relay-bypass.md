# After earlier link faults have healed, one cut link aborts every cross-shard write

State: fixed

**Found by:** a model tester of the clients' record.

**How it showed:** A node's links to three peers were cut in turn and healed. With only its link to the fourth cut, cross-shard writes and
purges were aborted until the link returned.

**Cause:** A node bypasses a leader that it cannot reach, and only calls to that leader end the bypass. Once the peer led nothing, the mark
stayed, and marked nodes were refused as relays.

**Fix:** If no unmarked relay exists, a node takes one whose mark no call has confirmed for 2 s, and the relay disregards such a mark on the
leader. The direct path keeps the mark, so that sparse calls do not pay for the detection again. A first version let the bypassed leader
qualify as its own relay, which TestRaisedTimeoutsDoNotDelayTheRelay caught in one seed.

**Test:** `TestHealedLinksServeAsRelays` in `internal/simulation`.

**Cost:** A relay whose own link is still cut can cost one stalled attempt; not measured.
