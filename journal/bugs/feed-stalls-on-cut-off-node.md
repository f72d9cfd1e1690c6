# A feed stays silent on a node that reaches none of its shard's voters

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** In a cluster of ten, a feed's node lost its links to the five voters of the span. For 60 s the feed had no event and no error,
while puts through that node succeeded and `status` said `AVAILABLE`. A decommissioned node that lost all its links did the same.

**Cause:** `sendPoll` in `internal/feed` calls the voters without a relay. `checkConnectivity` ends feeds only if most watched peers are down, and the
node does not watch those voters. Its heartbeats keep the client from trying another node.

**Fix:** A feed ends with `UNAVAILABLE` once no voter of one of its shards has answered for 5 s, and its client resumes it on another node. Relayed polls would
not have helped a node without any link.

**Test:** `TestFeedContinuesOrEndsOnANodeThatReachesNoVoter` in `internal/simulation`. It has no decommissioned node.

**Cost:** While every voter of one shard is down, a wider feed is resumed every few seconds, and repeats the other shards' events since its last resolved
timestamp.
