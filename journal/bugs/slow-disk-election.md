# An election on slow disks sometimes takes longer than its syncs explain

State: open

- Group: Slow operations
- Trigger: A leader fails while every disk takes seconds to sync
- Effect: The election takes about ten syncs
- Workaround: None

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** With syncs of 2 s that began up to 2 s apart, 100 simulated trials took a median of 11.6 s from the leader's death to the
next write. Five took more than the 16 s of eight syncs, and the longest 20 s.

**Cause:** By the earlier analysis, a leadership transfer that times out leaves a candidate with an old log. That was not confirmed again.

**What is left:** No fix was attempted. The same admission named 7 to 34 s without a leader after a restart on an old disk, while the only
current voters were paused. That did not show: 100 simulated trials served within 44 ms of the pause's end. Real processes were not tried
again.

**Test:** `TestElectionOnSlowDisksTakesAtMostEightSyncs` in `internal/simulation`, which passes with or without the symptom, because few
seeds have it. TestShardServesSoonAfterTheOnlyCurrentVotersResume covers the other part.
