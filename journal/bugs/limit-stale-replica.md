# A replica that was behind let a purge pass the size limit

State: fixed

**Found by:** a model tester of purges, holds and seals.

**How it showed:** A follower missed 64 MiB of writes, and the leader failed. A purge of those rows passed a `--max-size` of 1 MiB.

**Cause:** The first step of the check, which accepts a purge if its shards are small, took the size from any voter without waiting.
A sibling: a gateway that had missed a split asked only the parent, which lacks the child's newer rows.

**Fix:** A replica answers once it has applied its log through the cutoff. It still counts prepared writes instead of waiting for them.
A replica that no longer holds all of the spans refuses, and returns its route.

**Test:** `TestSizeLimitCountsRowsThatTheGatewayHasMissed` in `internal/simulation`.

**Cost:** A purge whose cutoff is above its shard's last entry waits for one more, empty entry. A purge through a gateway that has not yet
learned of a split gets `UNAVAILABLE`, which clients retry. Neither was measured.
