# A repeated `role delete` reported a missing role that a node could still honor

State: fixed

**Found by:** a model tester of access.

**How it showed:** With a node down, `role delete` exited with 4 and advised a repetition. That exited with 2 and "does not exist" at once,
so nothing confirmed the revocation.

**Cause:** Only a deletion that found the role waited for the nodes.

**Fix:** A refused deletion waits too, and exits with 4 until every node has confirmed. It then still exits with 2, because success for a
misspelled name would hide a role that stays in force.

**Test:** `TestRoleIsReportedMissingOnlyOnceEveryNodeEnforcesItsDeletion` in `internal/cli`.

**Cost:** While a node is down, a misspelled name is not reported.
