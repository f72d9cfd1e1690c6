# `recover` excludes a running node that has a new address

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** After a power loss, one node stayed dead and another started on a new port. `status` listed the latter as answering, but `recover`
counted it as missing, and gave up its disk.

**Cause:** A report named the peers of the node's copy of the directory and of `--join`. It omitted the addresses that restarted members had announced,
which `status` uses.

**Fix:** Reports include those addresses. A freeze restarts a node and empties that table, so a frozen node keeps announcing itself to its `--join` addresses.

**Test:** `TestRecoverIncludesARunningNodeWithANewAddress` in `internal/cli`, with running and with frozen nodes.

**Cost:** A frozen node calls each `--join` address twice a second.
