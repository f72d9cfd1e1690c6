# The erasure metric omitted a `given_up` purge from the ledger

State: fixed

**Found by:** a model that reviewed the design, and then ran it on real processes.

**How it showed:** `tidemark_erasure_lag_seconds` stayed at a few seconds in a restored cluster, and on some nodes of a successor, while the purge's row was readable.

**Cause:** A node listed only the purges in its recovery plans' windows, and only once, which could precede the successor's copy of the ledger. The replacement of a policy's receipts ignored the marks too.

**Fix:** The list and the replacement read the marks. A node lists again after a restore, and until its cluster writes the repository. A first version decided that from records which a new successor's node
had not received yet, and still missed the purge on one of two nodes.

**Test:** `TestRestoredNameBelongsToItsNewestReceipt` in `internal/simulation`, and `TestMetricOfARestoredClusterCountsAGivenUpPurge` in `internal/cli`.

**Cost:** Each node of a restored cluster lists the marks once per start; not measured.
