# The directory of 960 nodes kept no leader during an erasure

State: fixed

**Found by:** [the third run of 960 nodes](../fleet-of-0.14.0.md#the-third-run).

**How it showed:** With an erasure deadline of 100 s, the directory had 30 leaders in three minutes, so no round of the watermark could end. `purge wait` failed after 160 s. The data shards served.

**Cause:** Profiles of its voters, taken after the following `recover`, showed two.

- For each report the service decoded the cluster's watermarks, raised them by one leveled span after another, and compared all their bounds with the report's. That took 4.5 ms, and 500 reports arrive per second.
  Each node did the same twice per merged bound in every pass.
- Without a serving leader, each node repeated its whole report within milliseconds. A voter got up to 7,000 per second and spent half of its loop on decoding them, so the next leader was slow from its start.

**Fix:** The service and the nodes decode the watermarks once per record. Leveled spans are combined pairwise, and the comparison follows only the report's spans.
Retries of reports are spaced by 1 ms per node beyond the first 100, unless the directory has a new leader.
Spacing them in small clusters too gained nothing, and its shift of a few milliseconds failed four scripted tests: `TestUnevenLoadCausesFewTransfers`, `TestReceiptOfAPolicyReplacesItsErasedOnes`,
`TestOverdueBoundsLeaveTheStoredWatermarks` and `TestRestoredDiskIsReportedAndErasedAtOnce`. They seem to depend on their seeds' timing, which was not traced.

| Alone | Before | After |
|---|---|---|
| `BenchmarkReachedMapOfManySpans`, now once per record | 119 ms | 2.7 ms |
| `BenchmarkRegressionCheckOfAReport` | 775 µs | 1.4 µs |
| Calls per second at the voters during an election, with 300 nodes in virtual time | 2,300 | 937 |

**No run of 960 nodes has confirmed that these suffice.**

**Test:** `TestRetriesOfReportsReachAStartingServiceAtABoundedRate` in `internal/directory`. `TestMapMatchesAnArrayOfKeys` checks the new functions, and only the benchmarks show their cost.

**Cost:** A node of 960 may find a new service up to 1.3 s later.
