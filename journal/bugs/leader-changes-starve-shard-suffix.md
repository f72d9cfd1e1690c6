# Changes of the directory's leader kept the last keys of a large shard from getting a base

State: fixed

**Found by:** a model tester of [the order of bases](leader-changes-starve-last-keys.md). Release 0.11.0 has it too.

**How it showed:** With one shard of 500 MiB, `--every 1min` and a new leader after each run, the first 4,096 rows got four bases and the other 3,904 none. The restore was refused, in two of two runs.

**Cause:** A run ends after 256 MiB, and its continuation existed only in the leader's queue. The next leader joined the due regions of a shard into one request, which started at its first key.

**Fix:** The planner divides a due span wherever a region's base is older than that of the previous region. Each request therefore starts with its oldest base, and the catalog alone determines the continuation.
Dividing at every difference would have kept the bounds of all earlier runs. [Runs are also shorter](slow-run-never-published.md) while leaders change, so that each term publishes some.

On real processes, the scenario then restored all 8,000 rows.

**Tests:** `TestLastKeysOfALargeShardGetABaseWhileTheDirectoryLeaderChanges` and `TestEveryKeyGetsABaseInBoundedTime` in `internal/simulation`, which both fail without the division,
and `TestEachPartOfADueSpanStartsWithItsOldestBase` in `internal/backup`.

**Cost:** One more request for each interrupted one. No format changes.
