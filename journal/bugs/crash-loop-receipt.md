# An overdue receipt did not name the node that kept restarting

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** One node was killed and started every 2 to 3 s. No purge was reported erased, and each receipt said only that the directory was confirming, for which the manual asked no action.

**Cause:** A new process may have another disk, so its first report voids the running erasure epoch. The node was never silent long enough to count as unreachable.

**Fix:** The receipt names the node that has voided an epoch last, until a later one has a result. A first version named every process that was newer than the last result.
A model tester of that fix got all five nodes after a restart of the cluster. The wait itself stays, as for [a node that is down](unrelated-failure-delays-erasure.md).

**Test:** `TestReceiptNamesTheNodeThatKeepsRestarting` in `internal/simulation`.

**Cost:** One field in a peer message.
