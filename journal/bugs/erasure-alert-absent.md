# A damaged table removes the erasure lag, and ends its alert

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** While a purge was overdue, one node restarted with a truncated table. `tidemark_erasure_lag_seconds` disappeared from all
nodes, and `TidemarkErasureOverdue` resolved.

**Cause:** A file that cannot be identified has the watermark zero, which the metric took for "unknown".

**Fix:** The metric is always exported. With the watermark zero it is the time since 1970.

**Test:** `TestErasureLagIsExportedWithoutAWatermark` in `internal/server`.

**Cost:** A new cluster shows that lag for its first seconds. If a node stays down from then on, the alert fires before any purge is
overdue.
