# A second attempt to migrate the counters kept the first one's totals

State: fixed

**Found by:** a model tester of the clients, by reading.

**How it showed:** Step 4 of the manual's migration was abandoned before its job ended, the source took an add, and the step ran again. Each command exited with 0, and the total was 43 instead of 44.

**Cause:** The job had a fixed name, and a repeated `import-job create` keeps the as-of time. The new rows tied with the loaded ones, which win.

**Fix:** The manual's commands name the job by the time of the attempt. `create` must stay idempotent for its retries.

**Test:** `TestProcedureMigratesCountersAtASecondAttempt` in `internal/cli`.

**Cost:** An abandoned job stays until it is ended or expires.
