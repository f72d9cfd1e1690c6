# A nearly full leader keeps its shards and blocks latest scans that another leader could serve

State: open

**Found by:** a model tester of the last fixes. It is a regression of [the fix that keeps a leader's space for its next start](bug-full-leader-cannot-restart.md).

**How it showed:** A leader was below a sixteenth of its reserve, two followers were between a sixteenth and an eighth, and two had space. Every latest scan of
several shards timed out; gets worked. `c2d327b` served the scans.

**Cause:** The leader logs no entry for a read, and hands over only to a quorum that accepts writes. Followers accept entries down to a sixteenth, but report
only whether they are below an eighth.

**What is left:** No fix was attempted. Followers should report that they refuse entries, and the handover should wait for a quorum that does not.
The earlier fix stays, because a node that cannot start is worse.

**Test:** `TestFullLeaderHandsOverForAReadThatOthersCanServe` in `internal/store` is expected to fail.
