# An overdue receipt named every node, although only one kept restarting

State: fixed

**Found by:** a model tester of the fixes to tables and receipts.

**How it showed:** All nodes restarted once, and node 5 then restarted every 2 s. The receipt said that a restart of nodes 1, 2, 3, 4 and 5 had delayed the confirmation.

**Cause:** [The earlier fix](crash-loop-receipt.md) named every process that was newer than the last epoch with a result. The restarts prevent any result, so an old start counted like the latest.

**Fix:** The receipt names only the node whose restart was the last to void an epoch.

**Test:** `TestReceiptNamesTheNodeThatKeepsRestarting` in `internal/simulation`.

**Cost:** Of several nodes that keep restarting, a receipt names one at a time.
