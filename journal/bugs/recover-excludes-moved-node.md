# `recover` excludes a running node that has a new address

State: open

**Found by:** a model tester of the operator's tools.

**How it showed:** After a power loss, one node stayed dead and another started on a new port. `status` listed the latter as answering, but `recover`
counted it as missing, and gave up its disk.

**Cause:** A report names the peers of the node's copy of the directory and of `--join`. It omits the addresses that restarted members have announced,
which `status` uses.

**Fix:** None was tried. Reports should include those addresses, also after the restart that freezes a node.

**Test:** The expected failure `TestRecoverIncludesARunningNodeWithANewAddress` in `internal/cli`.
