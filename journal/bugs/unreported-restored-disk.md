# A receipt stays erased while a restored disk that never reported holds the rows

State: unfixable

- Group: Erasure and access
- Trigger: A node on a restored disk stops before it reaches the cluster
- Effect: Receipts say `erased` while that disk holds the rows
- Workaround: Let the node run, or destroy the copy

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** A node started on a copy of its disk from before an erasure, and stopped before it reached the directory. The receipt
stayed `erased`.

**Cause:** The directory learns of a restored disk only from the node's report.

**Why there is no fix:** To the other nodes, this run is identical to one in which the node is merely down, or in which the copy lies in a
backup. Reverting every receipt whenever a node is silent would make `erased` depend on uptime, and would still miss backups.

**Test:** `TestReceiptWaitsForARestoredDiskThatNeverReachedTheDirectory` in `internal/simulation`.
