# A feed stays silent on a node that reaches none of its shard's voters

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** In a cluster of ten, a feed's node lost its links to the five voters of the span. For 60 s the feed had no event and no error,
while puts through that node succeeded and `status` said `AVAILABLE`. A decommissioned node that lost all its links did the same.

**Cause:** `sendPoll` in `internal/feed` calls the voters without a relay. `checkConnectivity` ends feeds only if most watched peers are down, and the
node does not watch those voters. Its heartbeats keep the client from trying another node.

**Fix:** Once no voter of one of its shards has answered for 5 s, a feed ends with `UNAVAILABLE` if a relay reaches that shard, or if no other shard has
answered either. Its client resumes it on another node. Relayed polls would not have helped a node without any link.

The first fix ended it in any case. A model tester showed that a wide feed then lost the events of its healthy shards while all voters of another were down.

**Test:** `TestFeedContinuesOrEndsOnANodeThatReachesNoVoter` and `TestWideFeedEndsOnlyIfAnotherNodeReachesItsSilentShard` in `internal/simulation`. They have no
decommissioned node.

**Cost:** One read of a silent shard every 5 s, for each feed.
