# `recover` succeeded although no node had the directory

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** A sole node lost a table of the directory, and accepted the loss. `recover` exited with 0, and the export that the runbook advised failed.

**Cause:** Without any route of the directory, the status listed no missing voter, which `recover` took for an election in progress.
An export needs the directory for its hold.

**Fix:** `recover` exits with 3, and the runbook names `scan` for that case. The directory itself [stays unavailable](accepted-loss-dead-shard.md), so the export still fails.

**Test:** `TestRecoverFailsIfNoNodeHasTheDirectory` in `internal/cli`.

**Cost:** None.
