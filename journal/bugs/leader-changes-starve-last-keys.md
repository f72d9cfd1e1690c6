# With a short `--every`, changes of the directory's leader kept the last keys from getting a base

State: fixed

**Found by:** a model tester of the operator's tools, on real processes. 0.11.0 has it too.

**How it showed:** With 120 shards, `--every 1min`, `--backup-rate 1MiB` and a new leader of the directory every 25 s, about 24 shards had over 80 bases after 175 s.
The others had none, so the restore was refused.

**Cause:** The [order of the due spans](frequent-bases-starve-last-keys.md) existed only in the planner's queue. Each new leader, and each reload of the ledger, started in key order, where the first keys were due again.

**Fix:** New requests are sorted by the newest base that the catalog has for their keys, oldest first. Queued keys still keep their turn, and the requests for [unavailable shards](dead-shards-starve-bases.md) still come last.

On real processes, side by side, the scenario wrote 152 bases with the fix and restored all rows. Without it, it wrote 158, and the last 60 shards had none.
An earlier run with the fix shared its cores with other tests: 54 shards got one base each, and the restore was refused. Its control without leader changes wrote 132 bases.
The likely reason is that a leader change discards the runs in progress. A copy with 48 shards passes with and without the fix.

**Tests:** `TestEveryKeyGetsBasesWhileTheDirectoryLeaderChanges` in `internal/simulation`, and `TestRequestsAreSortedByTheirNewestBase` in `internal/backup`.
`TestUnresolvedWritesDelayNoBaseWhileTheDirectoryLeaderChanges` checks that keys which always fail, and so have the oldest bases, do not starve the others.

**Cost:** Each plan sorts its requests once more, and keeps a timestamp for each due region. No format changes.
