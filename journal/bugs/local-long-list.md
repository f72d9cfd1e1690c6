# `local start` times out after an upgrade and a reboot if the shards had not grown

State: fixed

**Fix.** [Shards no longer gain voters](../replication-factor.md), and the length of `--join` decides nothing. The rest of this entry describes the earlier design.
Regression tests: `TestSmallGoldenClustersOpenAfterAConfirmation`.

- **Found by** a model tester of the fixes for small clusters, on real processes.
- **Symptom.** `128b67c` or `b80e273` ran `local start --nodes 1`, then `--nodes` 2, 3 or 5, and `local stop` at once. After a reboot and the upgrade, `local start` timed out and killed its nodes
  (8 of 8 runs). The error names neither the reason nor `recover`. No data was lost. With 5 s before the stop, or with `b80e273` as the later release, it started (1 run each).
- **Cause,** from the code and `cluster.json`. `readState` in `internal/local` sizes `--join` by the nodes that have joined. The shards still have fewer voters, so the rebooted founder waits.
- **Proposed fix.** None.
- **Test.** `TestKnownBugLocalClusterThatStoppedBeforeItsShardsGrewTimesOutAfterAReboot` in `internal/server` is expected to fail. It runs no earlier release: it writes the second node's ID
  into `cluster.json`, and that node's data directory is empty.

**Failed attempt:** `local start` issued recovery permits for shards that appeared never to have grown. With old disks that can give up acknowledged writes without an operator, so it was dropped.
