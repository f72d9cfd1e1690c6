# Test results before release 0.2.0

These runs predate the present replication, commit and overload control.

## Audit

One default run before 0.2.0 passed, on a shared 32-vCPU AMD EPYC virtual machine.
The list of promises is model-labelled.

| The run had | Count |
|---|---|
| Faults; split commands; move commands | 35; 12; 94 |
| Writes; reads; rows compared | 163,038; 273,394; 2,271,343 |
| Puts that tied with a cutoff | 2,179 |
| Purges with a seal; multi-gets | 234; 7,313 |
| Requests that got `CUTOFF_TIMEOUT` | 1,299 |
| Time to the last erasure report, with a deadline of 50 s | 45 s |

| Promise | Checks, all without a violation |
|---|---|
| `rule` | 135,220 |
| `replicas` | 116,075 |
| `freshness` | 112,775 |
| `write-order` | 108,800 |
| `cutoff` | 8,265 |
| `cutoff-time` | 7,284 |
| `seals` | 39,110 |
| `scan-options` | 4,274 |
| `retries` | 10,593 |
| `preconditions` | 11,726 |
| `names` | 994 |
| `receipts` | 7,992 |
| `erasure` | 42 |
| `import` | 235 |
| `limits` | 24,689 |
| `recovery` | 479 |
| `links` | 144 |

## Chaos scenarios

Each scenario except `steady`, `fleet` and `thousand` ran once, before 0.2.0, alone on an eight-core virtual machine of a shared host. None of the 37 had a checker
violation, and 28 held every limit. These missed one. At 80% of such a machine's peak, the longest write without a fault was 87 to 179 ms.

| Scenario | Measured | Limit |
|---|---|---|
| `leader-kill` | Longest write 177 to 237 ms; 231 to 1,704 ms when the node returns | 100 ms; 150 ms |
| `leader-pause`, `leader-partition`, `stalled-disk` | 395 to 684 ms; 109 to 299 ms | 500 ms; 150 ms |
| `two-nodes` | 215 to 684 ms; 303 to 655 ms | 600 ms; 150 ms |
| `degraded-disk` | 1,450 ms | 1,000 ms |
| `many-clients` | The write p99 after the pause is 171 times the normal one; one cutoff timeout | 1.5 times; none |
| `slow-follower` | During the rebuild, the p99 is 1.8 times the normal one for writes and 2.6 times for reads | 1.5 times |
| `promotion` | 3.5 s with many shards; the disk was too small for the tenfold backlog | 2 s |
