# With a short `--every`, changes of the directory's leader keep the last keys from getting a base

State: open

**Found by:** a model tester of the operator's tools, on real processes. 0.11.0 has it too.

**How it showed:** With 120 shards, `--every 1min`, `--backup-rate 1MiB` and a new leader of the directory every 25 s, about 24 shards had over 80 bases after 175 s.
The others had none, so the restore was refused.

**Cause:** The [order of the due spans](frequent-bases-starve-last-keys.md) exists only in the planner's queue. Each new leader, and each reload of the ledger, starts in key order, where the first keys are due again.

**Test:** `TestEveryKeyGetsBasesWhileTheDirectoryLeaderChanges` in `internal/simulation`, an expected failure.
