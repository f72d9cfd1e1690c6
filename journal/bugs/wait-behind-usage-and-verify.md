# Latest reads of several shards waited behind usage estimates and `verify`

State: fixed

**Found by:** a model tester of the [third fix of the scans' order](known-scan-order.md#third-fix), which caused it. No release has it.

**How it showed:** A page of an idle span of two shards took 109 ms instead of 0.7 beside 16 callers of `GetUsage`, and 25 ms beside `tidemark verify`.

**Cause:** The check for changes of a read's keys ran on the few workers of digests and size estimates.

**Fix:** It runs on the workers of reads. A shard that has no timestamp above its report answers without a worker.

**Test:** `TestLatestReadDoesNotWaitForInspections` in `internal/simulation`. The reproduction's pages now take 0.6 ms beside `GetUsage`, and 4.5 ms beside `verify`, against about 4 in 0.10.0.

**Cost:** None was measured.
