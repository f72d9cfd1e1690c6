# A destroyed node's report is forgotten if its replacement joined earlier

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** A node was replaced at its address and declared destroyed. Its old volume then ran again, and receipts stayed `erased`
although it held the rows.

**Cause:** Any node with a higher ID at the same address ended the regression, also one that had joined before it.

**Fix:** The regression stores the next node ID, and only a node from that ID on ends it.

**Test:** `TestOnlyALaterNodeReplacesADestroyedDiskThatHasReported` in `internal/directory`.

**Cost:** One new field in the node record.
