# A few default cutoffs time out when a heavy load changes

State: open

- Group: Slow operations
- Trigger: Twenty nodes share one machine, and a load of 100,000 rows/s has just given way to another
- Effect: A few range deletes fail with a cutoff timeout, and remove nothing
- Workaround: Repeat the range delete, or pass a cutoff

**Found by:** the reports that `measure` keeps after a failed call.

**How it showed:** Two of three runs of `fleet-rate` at `9b39f013` had 2 and 5 failed calls about when the warm-up began, and one run of 0.13.0 with 8 shards per node had 2.
The first of each was a cutoff that was not fixed within 250 ms. The others were not recorded. [The runs](../time-table-0.14.0-local.md#every-run) had no fault and no violation.
With [the present default](../room-for-a-burst.md#one-machine), three of six runs had 1, 6 and 7, with latencies of up to 1 s, and one of six runs of 0.13.0 had one. So it may be more frequent than before.

**Cause:** Not traced.

**Fix:** None was tried.

**Test:** None.

**Cost:** None.
