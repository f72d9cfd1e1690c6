# After a power loss, one cut link keeps a shard without a leader

State: open

- Group: Outages and crashes
- Trigger: All nodes lose power, and return with one link cut
- Effect: A shard whose newest log is at an end of that link elects no leader
- Workaround: Repair the link

**Found by:** a model tester of the record of requests.

**How it showed:** Five nodes lost power under load, and returned with the link between two of them cut. In three of three runs a shard had no leader
for the whole 60 s of the cut, and served within 3 s of its end. No row was lost.

**Cause:** `nominateCandidate` in `internal/replica/rejoin` selects the voter with the newest log, which needs the vote of every voter. Votes are not
relayed, so a candidate at one end of the cut link cannot win, and no other has its log.

**Fix:** None was tried. The requests and votes of that election could use a relay.

**Test:** The expected failure `TestShardElectsALeaderAfterAPowerLossWithOneCutLink` in `internal/simulation`.
