# `backup restore` exited with "not applied" after it had restored the cluster

State: fixed

**Found by:** a model tester that followed the leads of others.

**How it showed:** The backup's roles lacked the caller. The command exited with 6 after the restore and the take-over, and never printed `Purges through`.

**Cause:** The restore replaces the roles while the command still asks for its status.

**Fix:** An error after the start exits with 4, as does a failed take-over, and the plan is always printed first. Refusing such a caller was rejected: an operator may restore for other users.

**Test:** `TestRestoreThatRevokesItsCallerDoesNotClaimToBeRefused` in `internal/cli`.

**Cost:** None.
