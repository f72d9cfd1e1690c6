# One crash right after `init` stopped the new cluster

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** A founder was killed just after "Created cluster". The other four waited for it.

**Cause:** `init` returned once the first founder had stored the record. A shard's first election needs all of its voters.

**Fix:** The command returns once every voter of every shard is verified. If that outlasts `--timeout`, it names the cluster and exits with 4.

**Test:** `TestClusterSurvivesACrashRightAfterInit` in `internal/cli`.

**Cost:** `init` waits for the founders' next poll, which is at most a second away, and for the first elections.
