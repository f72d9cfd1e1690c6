# Changes of the directory's leader keep the last keys of a large shard from getting a base

State: open

**Found by:** a model tester of [the order of bases](leader-changes-starve-last-keys.md). Release 0.11.0 has it too.

**How it showed:** With one shard of 500 MiB, `--every 1min` and a new leader after each run, the first 4,096 rows got four bases and the other 3,904 none. The restore was refused, in two of two runs.

**Cause:** A run ends after 256 MiB, and its continuation exists only in the leader's queue. The next leader joins the due regions of a shard into one request, which starts at its first key.

**Fix:** None was tried. The planner could divide a request where the ages of its bases differ.

**Test:** The expected failure `TestLastKeysOfALargeShardGetABaseWhileTheDirectoryLeaderChanges` in `internal/simulation`.

**Cost:** None.
