# A restore did not print the partial batches of its stale spans

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** With `--allow-stale`, a batch between a span's earlier time and the restored time had its purge applied and its put lost. The plan had no `Partial batch`.

**Cause:** The list had only the receipts after the restore's main time, while the purges apply from each span's own.

**Fix:** The list uses the times of the plan's stale spans.

**Test:** `TestRestoreListsThePartialBatchesOfItsStaleSpans` in `internal/simulation`.

**Cost:** The plan reads the receipts from the lowest restored time on.
