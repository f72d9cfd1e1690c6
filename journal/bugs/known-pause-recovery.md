# With 1,000 clients, a pause of 1 s is followed by seconds of high latency

State: open

- Group: Slow operations
- Trigger: All nodes pause for a second under 1,000 clients, near capacity
- Effect: Writes stay slow for 6 to 10 s
- Workaround: Leave spare capacity

**Found by:** the project's own review; the manual or the journal admitted it, and a model tester of access and limits showed it on real
processes.

**How it showed:** Near the machine's capacity, the write p99 from 2 to 7 s after the pause was 1.5 to 2.1 s, against 40 to 93 ms, in two of
four runs. At lower rates it was normal. Eight other chaos scenarios missed a limit on time in the run that the manual reports.

**Cause:** Not examined.

**What is left:** At 20,000 rows/s on a quiet machine, p99 was 0.9 and 1.1 times normal in two runs. The case near capacity was not repeated.

**Test:** `TestLatencyIsNormalSoonAfterAPauseWithManyClients` in `internal/chaos`. It compares latencies, so it runs only with
`FAIL_KNOWN_BUGS=1`, on an idle machine.
