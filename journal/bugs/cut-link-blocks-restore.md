# One cut link keeps a cluster restore from finishing

State: fixed

**Found by:** a model tester of the record of requests.

**How it showed:** On six nodes, the link between the directory's leader and a data shard's leader was cut, and the two shared no shard. In three of
three runs, a restore of three rows reported an unreachable peer for the whole cut, up to 90 s, and no shard served. It finished within a second of
the link's return.

**Cause:** `listLeader` in `internal/backup` makes the shard's leader the only candidate for the rows of its span, and the dispatcher calls it without
a relay.

**Fix:** After a failure, the least busy node gets the request, and forwards the rows.

**Test:** `TestRestoreFinishesWithACutLinkBetweenTwoLeaders` in `internal/simulation`.

**Cost:** The rows of a repeated request can cross the network once more. During the cut, each part still tries the leader first.
