# Status left the directory out of its verdict

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** With three of the directory's nodes down, `status` said that the cluster tolerates two more failures, and `--check`
exited with 0.

**Cause:** The summary took its minimum over the data shards only.

**Fix:** The tolerated failures include the directory. While it is unavailable the first line says DEGRADED, and `--check` exits with 3.
`is_available` still covers only the keys.

**Test:** `TestToleratedFailuresIncludeTheDirectory`, `TestStatusCheckFailsWithoutTheDirectory`.

**Cost:** `--check` fails in more cases.
