# Answering peers early in a cycle

## Problem

Reads miss their p99 target at every operating point. `measure --details` puts nearly all of a read's time in the node into its confirmation: a mean of
2.1 to 4.4 ms on busy nodes, against at most 0.6 ms in the queue and 0.01 ms each for waiting on writes and for execution. The request leaves at the end of the
leader's cycle, and the reply at the end of the follower's next one, so both wait for that cycle's new requests and applies.

## Variants

[The patch](../experiments/early-sends/README.md) selects them by the letters in `V`.

| Letter | Change |
|---|---|
| `a` | A cycle sends to its peers before it applies |
| `b`, `B` | A tick answers its peers and starts the confirmed reads before it reads its clients: after a tick of 32 requests, or always |
| `h` | Batches of 4 ms instead of 8 |
| `c`, `z` | Up to 3, or 10, cycles per tick on every busy node |
| `p` | At least four processors |

**Each row is one run**, in this order, on a 32-core AMD EPYC virtual machine, and no variant ran alone. Preload + warm-up + duration were 1 + 8 + 6 s for `fleet-peak`, 2 + 12 + 6 for
`fleet-rate`, 1 + 7 + 10 for `bursts` and 0 + 9 + 6 for `peak`, which is not its steady state. No call failed, and the checker found no violation.

| Point | `V` | Rows/s per core | Write p50; p99, ms | Read p50; p99, ms | Mean confirmation, ms | Cycles; peer sends per node and second | vCPU wait, s |
|---|---|---|---|---|---|---|---|
| `fleet-peak` | | 17,510 | 15.5; 47.1 | 7.4; 33.5 | 4.40 | 717; 2,463 | 7.3 |
| | `abh` | 18,760 | 14.3; 33.3 | 6.9; 18.8 | 3.44 | 717; 2,892 | 20.1 |
| | `aBhzp` | 17,970 | 9.6; 28.4 | 4.7; 16.1 | 1.59 | 2,031; 4,203 | 5.4 |
| `fleet-rate` | | 12,220 | 11.7; 18.6 | 4.9; 9.5 | 2.75 | 501; 1,818 | 11.4 |
| | `aB` | 13,090 | 11.0; 17.0 | 4.3; 8.1 | 2.16 | 560; 2,745 | 2.6 |
| | `aBc` | 9,480 | 9.3; 16.3 | 3.5; 8.0 | 1.31 | 1,403; 3,138 | 5.4 |
| `bursts` | | 22,040 | 10.6; 28.3 | 4.5; 18.8 | 2.37 | 1,079; 2,798 | 0.7 |
| | `abhp` | 24,530 | 8.8; 23.3 | 4.3; 13.7 | 1.95 | 605; 2,415 | 0.3 |
| `peak` | | 38,980 | 9.2; 19.5 | 4.8; 11.1 | 2.07 | 1,174; 3,811 | 1.4 |
| | `abh` | 38,230 | 8.5; 16.6 | 4.1; 9.2 | 1.46 | 1,176; 5,414 | 1.8 |
| | `aBhzp` | 35,550 | 7.3; 18.2 | 3.7; 10.8 | 0.97 | 2,280; 6,174 | 1.0 |

The unchanged program ran first at each point, and a new machine's first runs are usually slow. That favors the variants, so their apparent CPU gains are not evidence.

## Conclusions

- Every variant shortened the mean confirmation and the median read.
- More cycles do not shorten the tail. At `fleet-rate`, `c` took 0.75 ms from the median and nothing from the p99, and stored 28% fewer rows per core.
- Part of the tail is outside the traced stages. With `aBhzp`, the p99 of `peak` was at most 4 ms for confirmation and 2 ms for the queue, but 10.8 ms at the client.
  The sockets and the generator, which shares the cores, were not traced.
- A wrong guess: reads do not wait for the write batch.

## Decision

None is adopted, because none has had alternating runs or the simulation. `aB`, with `h` on heavily loaded nodes, is the next candidate.
