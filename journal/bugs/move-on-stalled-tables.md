# A move stops a shard whose leader's tables volume is stalled

State: fixed

**Found by:** a model tester of the storage.

**How it showed:** With `tables/` frozen on the leader under light load, a move between two other nodes made 10 of 10 puts and gets fail,
although four voters were healthy.

**Cause:** A membership change waits for the running checkpoint, and every later entry waits behind it. The write buffer stopped growing,
so the pause that counted as a stall never began.

**Fix:** The checkpoint's [unfinished file operation](hung-tables-reads.md) makes the node hand over, and a leader that
[cannot apply](split-on-stalled-tables.md) does so whatever the reason. On the frozen volume, no call fails now and the move finishes.

**Test:** `TestLeaderWhoseMoveWaitsForACheckpointHandsOver` in `internal/store`.

**Cost:** The shard can still wait for about 3 s.
