# One span without a base prevented the restore of the cluster

State: fixed

**Found by:** a model tester of the operator's tools, on real processes.

**How it showed:** A shard had no quorum until its last base had expired. No flag then restored the other keys into one cluster, although they had current backups.
`backup schedule --keep`, which could have prevented the expiry, timed out during the outage. A shard that failed before its first base had the same effect at once.

**Cause:** A plan needed a base for every key. Every change of the schedule asked a majority of each shard for its highest timestamp.

**Fix:** `--allow-missing` makes such a span a stale one with the timestamp zero, which the plan, its pages and the record of a take-over already can hold. The command prints every one.
It is a separate flag because `--allow-stale` promises an earlier state of each key, not none. A schedule starts at the present, or at the highest timestamp of the shards that answer.

**Tests:** `TestRestoreLeavesOutASpanWhoseBaseHasExpired`, `TestScheduleStartsWhileAShardIsUnavailable`, `TestShardThatReturnsJoinsTheSchedule` and
`TestLongerKeepSavesTheBaseOfAnUnavailableShard` in `internal/simulation`, and `TestRestoreListsEachSpanThatItLeavesOut` in `internal/cli`.

**Cost:** One field of the API, behind the gate `MissingSpans`. After such a restore, the rerun of any earlier batch with puts is refused, because some of them may lie in the span.
`status` still lists at most 20 spans. `backup create` still needs every shard.
