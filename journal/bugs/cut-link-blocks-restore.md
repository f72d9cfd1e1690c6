# One cut link keeps a cluster restore from finishing

State: open

**Found by:** a model tester of the record of requests.

**How it showed:** On six nodes, the link between the directory's leader and a data shard's leader was cut, and the two shared no shard. In three of
three runs, a restore of three rows reported an unreachable peer for the whole cut, up to 90 s, and no shard served. It finished within a second of
the link's return.

**Cause:** `listLeader` in `internal/backup` makes the shard's leader the only candidate for the rows of its span, and the dispatcher calls it without
a relay.

**Fix:** None was tried. After a failure, any other node could get the request, because it forwards the rows.

**Test:** The expected failure `TestRestoreFinishesWithACutLinkBetweenTwoLeaders` in `internal/simulation`.
