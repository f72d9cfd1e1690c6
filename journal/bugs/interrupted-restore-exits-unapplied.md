# An interrupted restore of a cluster exited with "not applied", and completed

State: fixed

**Found by:** a model tester of the fixes for undos. Release 0.12.0 has it too.

**How it showed:** `backup restore --take-over` got SIGINT after the restore had started. It exited with 1, and the cluster restored all 95,001 rows, in two of two runs.

**Cause:** Only a restore with `--undo` recorded that it may have changed something.

**Fix:** From the request that starts it, the restore of a cluster exits with 4 in place of 1 or 3, as a live restore does.

**Test:** `TestInterruptedRestoreOfAClusterHasAnUnknownOutcome` in `internal/cli`.

**Cost:** An outage during that request gives 4, even if the restore has not started.
