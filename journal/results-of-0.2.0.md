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

## Synchronous callers

This and the next two sections have medians or ranges of three alternating runs, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs.

| Callers | Server | Calls/s | Write p50; p99, ms | Read p50; p99, ms |
|---|---|---|---|---|
| 16 | Tidemark | 12,980 (12,980-13,370) | 1.5; 6.3-7.6 | 0.53; 2.9-3.5 |
| | 0.1.0 | 9,730 (6,930-10,020) | 2.0; 6.6-8.0 | 0.83; 3.2-4.1 |
| | PostgreSQL | 8,000 (7,350-8,300) | 3.2; 5.7-6.7 | 0.34; 1.6-1.9 |
| 1 | Tidemark | 1,080 (1,030-1,190) | 1.2; 3.6-4.5 | 0.41; 0.9-1.2 |
| | 0.1.0 | 1,240 (1,230-1,270) | 1.0; 3.0-4.4 | 0.41; 0.9-1.1 |
| | PostgreSQL | 900 (890-920) | 1.7; 2.7-2.9 | 0.32; 1.0-1.3 |

Both exceed PostgreSQL's rate. **One caller has 0.87 times the rate of 0.1.0**, where the target is 1.5.

## Mutual TLS

With `--tls`, `fleet-rate` takes 83 µs of CPU per call (81 to 86) instead of 73 (73 to 74). That is 1.14 times, within the target of 1.2.
The p99 is 27 to 32 ms for writes, and 9.5 to 9.7 ms for reads.

## Unary gRPC

```sh
go test ./benchmarks -run '^$' -bench 'ConstantServer|Operations/^get$/(unary|forwarded)' -benchtime 1s
```

| Gets of 256 callers | Server CPU per call, µs | Calls/s | p99, ms |
|---|---|---|---|
| gRPC servers that return a constant | 51 (41-53) | 85,000-102,000 | 6.9-8.3 |
| At the leader | 72 (67-80) | 97,000-110,000 | 7.5-8.8 |
| Through another node | 82 (82-95) | 51,000-99,000 | 7.8-9.9 |

A forwarded get takes 1.6 to 2.0 times the CPU of the constant in the same round. The target is 2.

## Nine servers

Four-core virtual machines, each with 375 replicas and 3,917 rows/s, under 200 clients.

| Version | Rows/s per core | Write p50 / p99, ms | Read p50 / p99, ms |
|---|---|---|---|
| After 0.1.0 | 7,860 | 24 / 55 | 14 / 34 |
| After 0.1.0 | 8,040 | 22 / 82 | 13 / 64 |
| After 0.1.0 | 8,060 | 21 / 50 | 12 / 29 |
| Release 0.1.0 | 4,510 | 25 / 73 | 18 / 44 |
| Release 0.1.0 | 4,420 | 22 / 72 | 16 / 47 |
| Release 0.1.0 | 4,450 | 24 / 78 | 17 / 53 |

- **The targets are missed:** 12,000 rows/s per core, at a p99 of 25 ms for writes and 10 ms for reads.
- Five runs with a warm-up of 20 to 30 s had a worse tail than release 0.1.0: 87 to 158 ms for writes, and 58 to 126 ms for reads.
  The cause is not known.
- System calls take nearly half of a server's CPU. Sending responses and first touching the growing heap take about a fifth each, and
  submitting log writes a tenth.

## Nine servers at the fleet's rate

Each server has the fleet's share of the load: 375 replicas and 3,917 rows/s. Ten more machines run 200 clients, without TLS. The
two versions alternated, with [these commands](../docs/internals/measuring.md#separate-machines), 15 s of preload, 50 s of warm-up and 20 s of measurement.
Latencies are the median generator's. No call failed.

| Three runs | Rows/s per core | Write p99, ms | Read p99, ms |
|---|---|---|---|
| After 0.1.0 | 7,860 to 8,060 | 50 to 82 | 29 to 64 |
| Release 0.1.0 | 4,420 to 4,510 | 72 to 78 | 44 to 53 |

**The targets are missed:** 12,000 rows/s per core, at 25 and 10 ms. Runs with a shorter warm-up had [a worse tail](#nine-servers), up to 158 and 126 ms.

## Five machines with power loss

Five servers with `--memory 2GiB` took `tidemark workload run --rate 8000 --clients 8 --tenants 1000 --duration 130s`, once. A power loss drops unsynced writes
and the witness. One machine lost power, then two, and then all five three times, each time for 3 s.

The checker compared 555,964 writes and 508,974 reads, and `tidemark verify` found the replicas equal. The longest write took 6.7 s. Five of
229 purges were refused with a [cutoff timeout](../docs/semantics.md#choosing-the-cutoff), and no other call failed.
