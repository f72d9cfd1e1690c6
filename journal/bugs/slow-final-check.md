# The workload's final check took over a minute

State: fixed

**Found by:** a model's study of saturated clusters.

**How it showed:** `workload run` printed its report long after the load had ended. With the checker at idle priority beside a busy loop, a run of 15 s at 168,000 rows/s took another 25 s, and 1 GB.

**Cause:** The recorder adjusted the sample of tenants only between two batches. A checker without a core stayed in one batch for the whole run, so the first sample, which is all tenants, was recorded throughout.

**Wrong guess:** The read-back, which may take 30 s. With a checker that was up to date, the whole final check took 2.8 s.

**Fix:** The same rules now also apply while a batch is under way. The next batch announces the smaller sample before any of its reads is checked.
The same run takes another 6 s, and 0.5 GB. It checks 126 of 1,000 tenants to the end, and no longer 489. That is about what a checker with a core keeps at such a rate, which was 167 at 233,000 rows/s. No rule of the checker changed.

**Test:** `TestStalledCheckerGetsASmallerSampleAndNoFalseViolation` in `internal/workload`.
