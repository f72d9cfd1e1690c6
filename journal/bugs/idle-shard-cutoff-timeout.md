# With round trips of 20 ms, a paused leader made purges of idle shards time out

State: fixed

**Found by:** a model tester of [the fix of outdated cutoffs](silent-leader-purge-misses-import.md), which caused it. No release has it.

**How it showed:** One of five nodes was paused, and 63 of 240 purges of idle shards failed with `CUTOFF_TIMEOUT`.

**Cause:** Such a cutoff now needs an election. A voter campaigned only after 40 ms and four round trips, which were 124 ms, or 230 ms after a recent stall.
The coordinator also chose its candidate among the answers of the last 10 ms, so with longer round trips two voters campaigned at once.

**Fix:** A leader that has committed an entry gets two round trips to answer the voter, and at least 40 ms. An election keeps the longer timeout. A voter stays the
candidate while its next answer is under way. No cutoff is lowered any further than before.

**Failed attempt:** With 40 ms *plus* two round trips, 20 of 240 purges still failed. A shorter delay of the coordinator, as the tester proposed, would not have helped: the voter's timeout was the longer one.

**Test:** `TestSilentLeaderOfAnIdleShardIsReplacedWithinTheCutoffTimeout` in `internal/simulation`. None of the reproduction's 240 purges failed.

**Cost:** On slow networks, a purge deposes a leader after a shorter silence. That is still at least a third of the cutoff's timeout.
The election takes about four round trips, so the default of 250 ms does not cover a silent leader on much slower networks.
