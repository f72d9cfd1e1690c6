# The baseline

The tag `baseline` is commit `878e75b`, the reference for later speed work.

## Method

The baseline and commit `1889fc6` ran alternately, three times each, on new five-node clusters on one
32-vCPU AMD EPYC virtual machine. The generator of `1889fc6` drove both, because the baseline's stalls.

```sh
tidemark local start --dir d --history 30s --erasure-deadline 2m
tidemark workload run --rate 120000 --retention 60s --tenants 6000 --warm-up 30s --duration 15s
tidemark local stop --dir d --kill
```

Every run acknowledged the offered rate, at 43 rows per read, with no error or violation. The data
directories held 4.7 to 5.0 GiB in all; the baseline had 10 shards, and `1889fc6` 11 to 13.

## Results

| Round | Commit | Cores | µs per row | Rows/s per core | Write p50 / p99, ms | Read p50 / p99, ms |
|---|---|---|---|---|---|---|
| 1 | `878e75b` | 14.60 | 121.7 | 8,218 | 8.0 / 65.3 | 5.2 / 55.3 |
| 1 | `1889fc6` | 7.86 | 65.5 | 15,266 | 5.8 / 22.1 | 4.1 / 16.3 |
| 2 | `878e75b` | 13.46 | 112.1 | 8,921 | 4.0 / 18.2 | 2.7 / 11.0 |
| 2 | `1889fc6` | 6.38 | 53.2 | 18,814 | 4.6 / 15.8 | 3.4 / 9.7 |
| 3 | `878e75b` | 13.79 | 114.9 | 8,704 | 3.5 / 19.3 | 2.3 / 9.0 |
| 3 | `1889fc6` | 6.38 | 53.2 | 18,798 | 4.7 / 16.8 | 3.5 / 12.0 |

The medians differ by a factor of 2.16. The cost is about 1 ms of median latency, which is what
[pacing the event loop](event-loop.md) adds. The host was contended during the first three rows: the
virtual CPUs waited 41 to 79 s for it, against 2 to 3 s during the others.
