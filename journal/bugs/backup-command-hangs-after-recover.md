# `backup create` and `backup restore` never ended after a `recover`

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** `recover` founded a successor while either command waited. It printed "a recovery has replaced the cluster" ten times a second, without an end.

**Cause:** The wait outlasts outages by repeating each call that ends with `ErrUnavailable`. A read's `ErrClusterReplaced` matches that too, and is final for the command's client.

**Fix:** The wait returns that error, so both commands exit with 4, as the manual says. No other loop of the command line repeats by `ErrUnavailable`.

**Test:** `TestWaitForBackupStatusEndsAtASuccessor` in `internal/cli`, which failed before the fix. In the reproduction, `backup create` exits with 4.

**Cost:** None.
