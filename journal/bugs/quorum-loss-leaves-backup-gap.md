# A shard that has no quorum for longer than `--history` leaves a gap in the backups

State: open

**Found by:** a model tester of the fixes for the backups. Release 0.10.0 has it too.

**How it showed:** Two of three nodes with a schedule and a history of 30 s were down for 45 s, and the third then led. Until the span had a new base, the default restore was refused.
With `--allow-stale` it lacked the write after the outage, and usually the last one before it. This happened in 2 of 3 runs, and in 0 of 2 with an outage of 5 s.

**Cause:** By reading, `limitGCTime` returns the unlimited time for a process that is older than the history, so the [fix for a stop of all nodes](stop-leaves-backup-gap.md) does not apply.
If the leader's first GC threshold precedes the first round of change files, it passes the changes that no file has yet, and `skipLostChanges` gives them up.

**Fix:** None tried. The backups' progress could limit the threshold for a short time after each election.

**Test:** The expected failure `TestChangeFilesContinueAfterAQuorumLossThatOutlastsTheHistory` in `internal/simulation`. The repository fails for 5 s after the outage, because the change writer
otherwise wins the race with this seed. The case with a short outage has the same failure of the repository, and restores all rows.

**Cost:** None.
