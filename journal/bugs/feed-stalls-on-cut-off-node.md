# A feed stays silent on a node that reaches none of its shard's voters

State: open

**Found by:** a model tester of the clients.

**How it showed:** In a cluster of ten, a feed's node lost its links to the five voters of the span. For 60 s the feed had no event and no error,
while puts through that node succeeded and `status` said `AVAILABLE`. A decommissioned node that lost all its links did the same.

**Cause:** `sendPoll` in `internal/feed` calls the voters without a relay. `checkConnectivity` ends feeds only if most watched peers are down, and the
node does not watch those voters. Its heartbeats keep the client from trying another node.

**Fix:** None was tried. Polls could use a relay, or a feed could end with `UNAVAILABLE` once one shard has answered no poll for a few seconds.

**Test:** The expected failure `TestFeedContinuesOrEndsOnANodeThatReachesNoVoter` in `internal/simulation`. It accepts either fix, and has no
decommissioned node.
