# Short scenarios failed when the disk stalled during a cutoff

State: fixed

**Found by:** A run of the tests with delayed syncs. The product was not at fault.

**How it showed:** `the default cutoff was not fixed within 250ms` in `kill-all`, `purge-race`, `full-disk`, `erasure` and `overlap`. `checkpoint` has the same call.

**Cause:** A quorum must sync its floor before a default cutoff is returned, so [`CUTOFF_TIMEOUT` is the documented answer](known-cutoff-timeout.md)
while the one disk of all five nodes stalls. Seven calls took it for a failure.

**Fix:** Each node adds up its syncs of over 25 ms, without the injected delays. A short run repeats a call after a cutoff timeout, and still
fails unless they took half of the timeout on one node between the first attempt and the successful one. A full run repeats nothing. The timeout, the workloads and the seeds are unchanged.

A longer cutoff timeout, or a retry without that condition, would hide a cutoff that waits for a killed leader or a full disk.
The first version accepted any one slow sync, which a review found too weak. A disk that stalls just then can still hide such a cutoff in that run.

**Test:** `TestCutoffTimeoutFailsARunUnlessASyncWasSlow`, and `TestShortScenarios/purge-race` in a build whose syncs all stall for 800 ms of every 6 s.

Delaying syncs with `strace -f` was misleading. With one tracer for all scenarios, most of them failed, some before their cluster had started,
while the same cores passed with sleeps compiled into `osfs`. It also misses the log's direct writes, which call no `fdatasync`.

**Cost:** None in the product. A cutoff timeout that only CPU starvation causes still fails a short run.
