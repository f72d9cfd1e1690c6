# Results of 0.9.0

## Missed speed targets

This release does not change the pacing or the replication of 0.8.0. [The manual](../docs/performance.md#targets) has the figures.

| Target | Cause | Other designs that were measured |
|---|---|---|
| Read p99 at `fleet-rate` | A confirmation waits for a cycle on each of two nodes | [Early answers](early-sends.md): 8.1 ms in one run. With more cycles 8.0 ms, at 28% fewer rows per core |
| Read p99 at `fleet-peak` and `bursts` | The same, with long cycles: the loop is 59% busy at `fleet-peak`. Part of the tail is untraced | [Early answers, 4 ms batches and more cycles or processors](early-sends.md): 16.1 and 13.7 ms, against 33.5 and 18.8, in one run each |
| Latency of the steady `peak` | [Flushes and erasures write during the shared disk's slow periods](steady-peak.md#what-remains) | [Pacing by the log's delay, and fewer merges](steady-peak.md#what-each-change-gains), both adopted |
| `light` | [Ticks of 0.5 ms](pacing.md#where-the-cpu-goes) hold about one request, so calls share few wake-ups and packets | [Ticks of 0.375 ms](pacing.md#batch-intervals-again): a read p99 of 2.1 ms, at 10% fewer rows per core |
| Rows per core at `fleet-rate` and `fleet-peak` | [The kernel takes 33 to 45%](staged-requests.md#problem), and the rest of the profile is flat | [An opaque stream per peer](replication-per-peer.md): 3%. [Staged prefetches and profile-guided optimization](staged-requests.md): under 1% |
| Rows per core at `peak` | [Flushes and compactions take 25%](pacing.md#where-the-cpu-goes) with its two-minute erasure deadline | [Merges that wait for an erasure](steady-peak.md#what-each-change-gains), adopted |
| Four times PostgreSQL | With 200 clients [nearly every call has a packet each way](staged-requests.md#results), whereas PostgreSQL's one client merges calls | [One client](past-performance-runs.md#saturated): 3.43 times, before 0.2.0 |
