# A local cluster that `b80e273` had grown did not start after a reboot

State: fixed

- **Found by** a model tester of [the fix for former sole voters](former-sole-voter-serves.md), on real processes. That fix caused it.
- **Symptom.** `b80e273` grew a local cluster from one node to two. After the upgrade and a reboot, `local start` timed out and killed its nodes (2 of 2 runs).
- **Cause.** That release left one address in `cluster.json`, and `local start` extended the list only for a new node. Two voters with one address wait after a reboot.
- **Fix.** Reading `cluster.json` extends a list of one or two addresses to the first five nodes that have joined. A larger cluster thereby gets the upgrade step too.
- **Test.** `TestLocalClusterThatGrewWithoutALongerListStartsAfterAReboot`.
- **Cost.** None.
