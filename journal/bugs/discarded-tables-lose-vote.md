# A replica whose tables were discarded for a snapshot reopened without its last vote

State: fixed

**Found by:** a long run of the simulation, in seed 81191907 of `TestSeeds`. Release 0.12.0 fails it too. It was not run on real processes.

**How it showed:** On a full disk, a node discarded the tables of an outdated replica to make room for a snapshot. The replica later reopened at term 6 without a vote, although it had sent a vote in term 11.
By reading, it could not vote twice or lose a write, because it must rejoin first. But a sound disk lost durable state.

**Cause:** The replica kept the log (40, 51]. A new leader sent its checkpoint at index 29. Any leader's snapshot replaced a kept log, as if it had every committed entry, which only the leader's log has.
The whole group was removed, with its term and vote. A replica with corrupt tables lost its vote in the same way.

**Fix:** `Group.DiscardAll` keeps the term and vote of every kept log that has a checkpoint. A replica that has discarded outdated tables also refuses a leader's snapshot that does not pass its log, and asks for a later checkpoint.

Rejected by reading: that refusal for every kept log. A leader's checkpoint is nearly always behind a follower's log, so each repair would need a flush on the leader, whose disk may be full.
After a restart, which forgets why the tables are gone, the entries can therefore still go. The discard required a quorum of other replicas that has them.

**Test:** `TestFollowerWithoutTablesKeepsItsVoteAndEntries` in `internal/store`, with and without a restart. The seed passed with the fix, before later changes altered its schedule.

**Cost:** At most one more checkpoint on the leader.
