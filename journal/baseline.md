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

## Commit `6a319b3`

The same method, with the generator of `0517afa` for the baseline, which lacks the newer client's transport. The
virtual CPUs waited 13 to 26 s for the host during the baseline's runs, and under 1 s during the others.

| Round | Commit | Cores | Rows/s per core | Write p50 / p99, ms | Read p50 / p99, ms |
|---|---|---|---|---|---|
| 1 | `878e75b` | 13.4 | 8,938 | 5.9 / 107.5 | 3.6 / 97.3 |
| 1 | `6a319b3` | 4.6 | 25,828 | 5.2 / 15.7 | 3.2 / 7.8 |
| 2 | `878e75b` | 13.5 | 8,871 | 3.7 / 40.7 | 2.4 / 11.8 |
| 2 | `6a319b3` | 4.5 | 26,422 | 5.1 / 14.5 | 3.2 / 7.6 |
| 3 | `878e75b` | 13.5 | 8,924 | 4.0 / 63.0 | 2.5 / 11.7 |
| 3 | `6a319b3` | 4.5 | 26,531 | 5.0 / 15.6 | 3.1 / 8.4 |

## The steady state at 250,000 rows/s on the way

| Commit | What it added | Rows/s per core | Write / read p99, ms |
|---|---|---|---|
| `0517afa` | | 21,477 | 219 / 94 |
| `62e285c` | The page cache; paced table writes | 24,307 | 111 / 36 |
| `5c8d6a7`, with trial variants | Compressed entries, merged lazy appends, flushes before splits | 26,453 on a contended host; 28,626 | 549 / 516; 133 / 22 |
| `178a0c0` | Spread compactions, the framed stream, a spare processor, a larger heap | 30,187 | 19.1 / 8.6 |

## Steady state at `6a319b3`

Three runs at 250,000 rows/s gave 31,076, 30,200 and 32,794 rows/s per core, with a write p99 of 17, 18 and 47 ms and a read p99 of 8.2 to 8.3 ms.
The runs at `df2a50d` in [the results of 0.1.0](results-of-0.1.0.md#messaging) have a worse tail in two of three. They did not alternate with these,
so they neither show nor exclude a regression.
