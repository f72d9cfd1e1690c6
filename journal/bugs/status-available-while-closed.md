# `status` says `AVAILABLE` while a restore keeps every shard closed

State: fixed

**Found by:** a model tester of the manual.

**How it showed:** After a failed restore every read failed, but `status --check` exited with 0, and no alert fired.

**Cause:** A shard counted as available with a leader and working disks.

**Fix:** A closed replica reports that it refuses clients. The verdict and `tidemark_leaderless_replicas` both follow that report. `/readyz` stays at
200, or the restore's command could not reach the nodes; `recover` and `local start` accept closed shards that have leaders.

**Test:** `TestDamagedFileIsNamedAndNoPartialRestoreServes` in `internal/cli`.

**Cost:** `TidemarkShardUnavailable` fires during a restore that takes over a minute.
